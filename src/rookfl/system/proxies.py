"""The forward proxies that `http_proxy`, `https_proxy` and `no_proxy` select."""

import contextlib
import ipaddress
import os
import urllib.request
from collections.abc import Iterable
from urllib.parse import urlsplit


def find_proxy(scheme: str, authority: str) -> str | None:
    """aiohttp's `trust_env` would also read .netrc, whose entries conflict with a bearer token."""
    proxy = urllib.request.getproxies().get(scheme)
    if not proxy or urllib.request.proxy_bypass(authority):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


def bypass_proxy_for_loopback(urls: Iterable[str]) -> None:
    """Add the loopback addresses in `urls` to `no_proxy`, for this process and its children."""
    entries = urllib.request.getproxies().get("no", "").split(",")
    if entries == ["*"]:
        return
    for parts in map(urlsplit, urls):
        with contextlib.suppress(ValueError):
            if ipaddress.ip_address(parts.hostname or "").is_loopback:
                entries.append(parts.netloc.rpartition(":")[0])
    os.environ["no_proxy"] = ",".join(filter(None, dict.fromkeys(entries)))
