"""The records of `weighting/direction_classes.py`. Each vector has one value per sketch index."""

from msgspec import UNSET, Struct, UnsetType

# A mean text class is stored as this multiple.
TEXT_CLASS_UNIT = 16


class SketchSums(Struct, frozen=True):
    """Exact sums over a round's updates."""

    # Of each sketch times its update's text offset, and of its squares.
    products: tuple[int, ...]
    squares: tuple[int, ...]
    # Of each sketch's dot product with the plan's direction, and of its square.
    alignment_sum: int
    alignment_square_sum: int


class DirectionState(Struct, frozen=True):
    # By stratum: the mean `text_class` of the last round.
    mean_text_classes: dict[str, int]
    # The decayed vectors of `SketchSums`.
    products: tuple[int, ...] = ()
    squares: tuple[int, ...] = ()
    # An update whose alignment exceeds `i` of the bounds has the class `i`.
    bounds: tuple[int, ...] = ()
    # A model of `weighting/main_effects.py`: each level's text over its weighted steps.
    statistics: dict[str, tuple[float, float]] = {}
    # By stratum and class: the updates of the last round.
    class_counts: dict[str, tuple[int, ...]] | UnsetType = UNSET


class DirectionPlan(Struct, frozen=True):
    mean_text_classes: dict[str, int]
    direction: tuple[int, ...]
    bounds: tuple[int, ...]
    # By stratum and class: the factor of the correction weight, in 256ths.
    factors: dict[str, tuple[int, ...]]
    max_correction_weight: int
