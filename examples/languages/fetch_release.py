"""Stores a locale's release in a directory: python fetch_release.py LOCALE DIRECTORY URL..."""

import os
import sys
from pathlib import Path

from rookfl.client import DeviceClient

locale, directory_name, *urls = sys.argv[1:]
token, keys = os.environ["ROOKFL_TOKEN"], [os.environ["RELEASE_KEY"]]
(output_directory := Path(directory_name)).mkdir(exist_ok=True)
with DeviceClient(urls, "keyboard", token, locale=locale, release_keys=keys) as client:
    reply = client.get_release()
    for name in ("android", "vocabulary", "int8"):
        (output_directory / name).write_bytes(client.download_file(reply.artifacts[name]))
print(f"{locale}: release {reply.job_release} of job {reply.job_id}")
