"""Installation of conda-forge's packages, without conda and without root."""

import tempfile
from pathlib import Path


async def install_conda_packages(specifications: list[str], prefix: Path) -> None:
    """Write only inside the parent of `prefix`: a service may have no other writable directory."""
    import rattler

    with tempfile.TemporaryDirectory(dir=prefix.parent) as cache_directory:
        records = await rattler.solve(
            ["conda-forge"],
            specifications,
            gateway=rattler.Gateway(cache_dir=prefix.parent / "repodata"),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, prefix, cache_dir=Path(cache_directory), show_progress=False)
