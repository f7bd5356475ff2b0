"""Runs servers with the files in deploy/, in which only paths, addresses and users are changed."""

import contextlib
import socket
import subprocess
from urllib.parse import urlsplit

from testkit.cdn import copy_shipped_file, write_nginx_config
from testkit.waiting import wait_until
from tests.programs import require_program


def find_free_port(host):
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    with socket.create_server((host, 0), family=family) as probe:
        return probe.getsockname()[1]


@contextlib.asynccontextmanager
async def run_server(command, directory, url):
    def is_listening():
        assert process.poll() is None
        with socket.socket() as probe:
            return probe.connect_ex((urlsplit(url).hostname, urlsplit(url).port)) == 0

    with subprocess.Popen(command, cwd=directory) as process:  # noqa: ASYNC220 (takes milliseconds)
        try:
            await wait_until(is_listening)
            yield url
        finally:
            process.kill()


def run_nginx(directory, proxy_url, aggregator_address, certificate_file, ipv6_port=None):
    replacements = {
        "/var/cache/nginx/rookfl": "cache",
        "127.0.0.1:8000": aggregator_address,
        "listen [::]:443": f"listen [::1]:{ipv6_port}" if ipv6_port else "#",
        "listen 443": f"listen {urlsplit(proxy_url).netloc}",
        "/etc/rookfl/public.pem": certificate_file,
        "/etc/rookfl/public.key": certificate_file,
    }
    copy_shipped_file("nginx/rookfl.conf", directory, replacements)
    command = write_nginx_config(directory, {"daemon off;": "daemon off; master_process off;"})
    return run_server(command, directory, proxy_url)


def run_haproxy(directory, proxy_url, aggregator_address, certificate_file, ipv6_port=None):
    replacements = {
        "user haproxy": "",
        "127.0.0.1:8000": aggregator_address,
        "bind [::]:443": f"bind [::1]:{ipv6_port}" if ipv6_port else "#",
        "bind :443": f"bind {urlsplit(proxy_url).netloc}",
        "/etc/rookfl/public-with-key.pem": certificate_file,
    }
    copy_shipped_file("haproxy/haproxy.cfg", directory, replacements)
    return run_server([require_program("haproxy"), "-f", "haproxy.cfg"], directory, proxy_url)
