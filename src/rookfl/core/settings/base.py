"""The base class and value types of configuration tables."""

from typing import Annotated, Any

from msgspec import UNSET, Meta, Struct

PositiveInt = Annotated[int, Meta(ge=1, le=2**31)]
Seconds = Annotated[float, Meta(gt=0, le=7 * 86_400)]
LearningRate = Annotated[float, Meta(gt=0, le=1e3)]
Fraction = Annotated[float, Meta(ge=0, le=1)]

# The default of a setting that `JobConfig` derives from other settings.
DERIVED: Any = UNSET


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    """Base class of configuration tables. A misspelled key is an error."""
