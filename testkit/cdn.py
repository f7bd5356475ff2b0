"""nginx with deploy/nginx/cdn.conf as a local cluster's CDN."""

import contextlib
import os
import resource
import socket
import subprocess
import time
import tomllib
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import tomli_w

from rookfl.cluster.directory import NODE_FILE

DEPLOY_DIRECTORY = Path(__file__).parents[1] / "deploy"
_START_TIMEOUT_SECONDS = 30


class Cdn(NamedTuple):
    url: str
    # Of the master process, whose children are the workers.
    process_id: int
    cache_directory: Path


def copy_shipped_file(name, output_directory, replacements):
    text = (DEPLOY_DIRECTORY / name).read_text()
    for shipped, local in replacements.items():
        assert shipped in text
        text = text.replace(shipped, str(local))
    output_directory.mkdir(exist_ok=True)
    (output_directory / Path(name).name).write_text(text)


def write_nginx_config(directory, replacements):
    """Return the command that runs nginx in the foreground, with its files in `directory`."""
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    local_paths = {
        "user www-data;": "user root; daemon off;",
        "/run/nginx.pid": "nginx.pid",
        "http {": "http {" + "".join(f"{name}_temp_path {name};" for name in modules),
    }
    copy_shipped_file("nginx/nginx.conf", directory, local_paths | replacements)
    return ["nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"]


def set_download_url(cluster, url, **settings):
    """It takes effect at each aggregator's next start."""
    for name in (*cluster.aggregator_names, *cluster.selector_names):
        path = cluster.directory / name / NODE_FILE
        table = tomllib.loads(path.read_text()) | {"download_url": url} | settings
        path.write_text(tomli_w.dumps(table))


@contextlib.contextmanager
def run_cdn(cluster, worker_count=1, store_url=None, store_address_count=1, resolver=None):
    """Enter this before `cluster` starts. The CDN uses TLS if its origin, one aggregator, does.

    `store_url` becomes the `[artifact_store]`, at the endpoint in the environment. An endpoint
    with a host name needs `resolver`, the address of a DNS server.
    """
    directory, name = cluster.directory / "cdn", cluster.aggregator_names[-1]
    config = cluster.read_node_config(name)
    origin, host = urlsplit(config.listener.url), config.listener.host
    with socket.create_server((host, 0)) as probe, socket.create_server((host, 0)) as store_probe:
        port, store_port = probe.getsockname()[1], store_probe.getsockname()[1]
    replacements = {
        "/var/cache/nginx/rookfl-cdn": "cache",
        "aggregator.example:8000": origin.netloc,
        # The certificate has only IP addresses, so nginx compares its common name.
        "aggregator.example": name,
        "listen [::]:443 ssl backlog=16384;": "",
        "listen 443 ssl": f"listen {host}:{port}{' ssl' if config.tls else ''}",
        "https://rookfl_origin": f"{origin.scheme}://rookfl_origin",
    }
    if config.tls:
        replacements["/etc/rookfl/public.pem"] = config.tls.certificate_file
        replacements["/etc/rookfl/public.key"] = config.tls.key_file
        replacements["/etc/rookfl/ca.pem"] = cluster.ca_file
    else:
        directives = " ssl_certificate", " proxy_ssl_verify", " proxy_ssl_trusted_certificate"
        replacements |= dict.fromkeys(directives, " #")
    replacements["/etc/nginx/rookfl-store"] = directory / "store"
    if store_url:
        endpoint = os.environ["AWS_ENDPOINT_URL"]
        if store_address_count > 1:
            servers = store_address_count * f"server {urlsplit(endpoint).netloc} max_fails=0;"
            origin_block, endpoint = "upstream rookfl_origin", "http://s3"
            replacements[origin_block] = f"upstream s3 {{{servers}}} {origin_block}"
        bucket_url = store_url.replace("s3:/", endpoint)
        store_replacements = {
            "https://bucket.s3.example/prefix": bucket_url,
            " proxy_ssl_trusted_certificate": " #",
            "127.0.0.1:8181": f"{host}:{store_port}",
            "!= 8181": f"!= {store_port}",
            "resolver dns.example": f"resolver {resolver}" if resolver else "#",
        }
        copy_shipped_file("nginx/store.conf", directory, store_replacements)
    copy_shipped_file("nginx/cdn.conf", directory, replacements)
    settings = {"rookfl.conf": "cdn.conf", "processes auto": f"processes {worker_count}"}
    settings["nofile 131072"] = f"nofile {resource.getrlimit(resource.RLIMIT_NOFILE)[1]}"
    url = f"{origin.scheme}://{host}:{port}"
    set_download_url(cluster, url, **{"artifact_store": {"url": store_url}} if store_url else {})
    with subprocess.Popen(write_nginx_config(directory, settings), cwd=directory) as process:
        try:
            end_time = time.monotonic() + _START_TIMEOUT_SECONDS
            # nginx writes this file once it listens.
            while not (directory / "nginx.pid").exists():
                assert process.poll() is None and time.monotonic() < end_time, "nginx has failed"
                time.sleep(0.02)
            yield Cdn(url, process.pid, directory / "cache")
        finally:
            process.terminate()
