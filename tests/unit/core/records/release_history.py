"""A job's history of releases."""

from rookfl.core.records import releases
from rookfl.core.records.releases import ReleasedModel


def create_model(version):
    return ReleasedModel("job", version, f"{version:064}", 1)


def add_release(history, model, unix_time, percentage=100, evaluation_id=None):
    release = releases.Release(0, model, unix_time, percentage, evaluation_id=evaluation_id)
    return releases.add_release(history, release)


def create_history(*steps):
    history = ()
    for version, percentage in steps:
        history = add_release(history, create_model(version), 0, percentage)
    return history
