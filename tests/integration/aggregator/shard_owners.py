"""Finds the aggregator that owns a shard."""


def find_owner(cluster, device):
    urls = dict(zip(cluster.aggregator_names, cluster.device_urls, strict=True))
    return next(name for name, url in urls.items() if device.assignment.update_url.startswith(url))
