"""One round of a device that can import only the SDK's dependencies. Prints its outcome.

Usage: sdk_device.py blocking|asyncio JOB_ID TOKEN URL...
"""

import asyncio
import re
import sys
from importlib import metadata

SDK_DISTRIBUTIONS = ["aiohttp", "cryptography", "msgspec", "numpy", "safetensors"]
SERVER_PACKAGES = ["aggregator", "cli", "cluster", "coordinator", "node", "storage"]


def normalize_name(name):
    return name.lower().replace("_", "-")


def iterate_distributions(name):
    yield normalize_name(name)
    for requirement in metadata.requires(name) or []:
        dependency = re.match(r"[\w-]+", requirement)[0]
        if "extra ==" not in requirement and any(metadata.distributions(name=dependency)):
            yield from iterate_distributions(dependency)


allowed_names = {item for name in SDK_DISTRIBUTIONS for item in iterate_distributions(name)}
for package, names in metadata.packages_distributions().items():
    if package != "rookfl" and not allowed_names & set(map(normalize_name, names)):
        sys.modules.setdefault(package, None)
sys.modules.update({f"rookfl.{package}": None for package in SERVER_PACKAGES})
assert sys.modules["numba"] is None

from rookfl import client as sdk  # noqa: E402


def train(model, settings):
    return sdk.TrainingResult({name: tensor + 1 for name, tensor in model.items()}, 1)


async def run_round(urls, job_id, token):
    async with sdk.HttpTransport() as transport:
        return await sdk.AsyncDeviceClient(urls, job_id, token, transport).run_round(train)


form, job_id, token, *urls = sys.argv[1:]
if form == "asyncio":
    result = asyncio.run(run_round(urls, job_id, token))
else:
    with sdk.DeviceClient(urls, job_id, token) as client:
        result = client.run_round(train)
print(result.outcome, result.assignment.upload_encoding, bool(result.assignment.quantized_model))
