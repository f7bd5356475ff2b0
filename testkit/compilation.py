"""Fills Numba's cache before a test starts nodes.

Otherwise each node compiles the same kernels, all within the cluster's readiness timeout.
"""

import os
import subprocess
import sys
import zlib
from pathlib import Path

from rookfl.system.file_lock import lock_file

# Calls what the nodes pass to `compile_durably`. The module `main` was `node` before 0.4.0.
COMPILE_SCRIPT = """
import compileall, importlib.util, rookfl
compileall.compile_dir(rookfl.__path__[0], quiet=1)
for package in ("rookfl.aggregator", "rookfl.coordinator"):
    module = ".main" if importlib.util.find_spec(".main", package) else ".node"
    for name, function in vars(importlib.import_module(module, package)).items():
        if name.startswith("compile_") and name != "compile_durably":
            function()
"""


def compile_nodes(prefix=()):
    """Compile the source that `import rookfl` finds under the command `prefix`, once per run."""
    # `pytest_configure` gives each run its own TMPDIR, which all workers share.
    marker_file = Path(os.environ["TMPDIR"], f"compiled-{zlib.crc32(' '.join(prefix).encode())}")
    with lock_file(marker_file.with_suffix(".lock")):
        if not marker_file.exists():
            subprocess.run([*prefix, sys.executable, "-P", "-c", COMPILE_SCRIPT], check=True)
            marker_file.touch()
