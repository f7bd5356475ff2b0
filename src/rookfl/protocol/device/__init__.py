"""Paths, headers and JSON messages of the device protocol (docs/protocol.md)."""
# ruff: noqa: F403

from rookfl.protocol.device.assignments import *
from rookfl.protocol.device.check_in import *
from rookfl.protocol.device.downloads import *
from rookfl.protocol.device.fields import *
from rookfl.protocol.device.releases import *
from rookfl.protocol.device.slots import *
from rookfl.protocol.device.uploads import *
