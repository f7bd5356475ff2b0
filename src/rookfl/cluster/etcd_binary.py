"""Lookup and installation of the etcd executable."""

import asyncio
import logging
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import platformdirs

from rookfl.cluster.errors import ClusterError
from rookfl.cluster.file_lock import lock_file

_logger = logging.getLogger(__name__)


def resolve_etcd_binary(configured_path: Path | None = None) -> Path:
    """Return `configured_path`, else etcd on PATH, else conda-forge's build, installed once."""
    if configured_path is not None:
        if shutil.which(configured_path) is None:
            raise ClusterError(f"etcd_member.binary ({configured_path}) is not an executable file")
        return configured_path
    if path := shutil.which("etcd"):
        return Path(path)
    cache_directory = platformdirs.user_cache_path("rookfl", ensure_exists=True)
    prefix = cache_directory / "etcd"
    binary = prefix / "bin" / "etcd"
    with lock_file(cache_directory / "etcd.lock"):
        if not binary.exists():
            # asyncio.run fails in a thread that already runs an event loop.
            with ThreadPoolExecutor(1) as executor:
                executor.submit(asyncio.run, _install_etcd(prefix)).result()
    return binary


async def _install_etcd(prefix: Path) -> None:
    import rattler

    _logger.warning("etcd is not on PATH; installing conda-forge's build into %s", prefix)
    # The rename keeps an interrupted installation from looking complete.
    with tempfile.TemporaryDirectory(dir=prefix.parent) as staging_directory:
        staging_prefix = Path(staging_directory) / "etcd"
        try:
            records = await rattler.solve(
                ["conda-forge"], ["etcd>=3.4"], virtual_packages=rattler.VirtualPackage.detect()
            )
            await rattler.install(records, staging_prefix, show_progress=False)
        except Exception as error:  # The exceptions of rattler have no common base class.
            raise ClusterError(
                f"cannot install etcd from conda-forge ({error}); put etcd 3.4 or later on PATH"
            ) from error
        shutil.rmtree(prefix, ignore_errors=True)
        staging_prefix.rename(prefix)
