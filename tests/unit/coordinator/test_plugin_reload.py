"""The plugin's process after an error."""

import contextlib
import os
from functools import partial

import pytest

from rookfl.coordinator.plugin_process import PluginProcess
from rookfl.core.config import PluginConfig
from rookfl.core.optimizer_interface import OptimizerError


async def test_call_after_an_error_runs_in_a_new_process():
    plugin = PluginConfig(name="example")
    with contextlib.closing(PluginProcess(60)) as process:
        process_id = await process.run_function(plugin, os.getpid)
        assert await process.run_function(plugin, os.getpid) == process_id
        with pytest.raises(ValueError, match="invalid literal"):
            await process.run_function(plugin, partial(int, "text"))
        assert await process.run_function(plugin, os.getpid) != process_id
        with pytest.raises(OptimizerError, match="crashed"):
            await process.run_function(plugin, partial(os._exit, 1))
