"""The default recipe and the controls. journal/accuracy-benchmark.md describes their tuning."""

from msgspec import structs

from rookfl.core.config import AdamConfig, AverageConfig, JobConfig

_FEDADAM = {
    "local_rate": 0.663,
    "max_step_count": 3,
    "learning_rate": 0.24,
    "beta1": 0.69,
    "beta2": 0.838,
    "warmup_rounds": 4,
    "decay_rounds": 48,
    "min_rate_fraction": 0.06,
}
# A control without `deadline_seconds` closes at its 3,000th update.
CONTROL_SETTINGS = {
    "fedadam-deadline": _FEDADAM | {"deadline_seconds": 125},
    "fedadam-deadline-encoded": _FEDADAM | {"deadline_seconds": 26},
    "fedadam-first": {
        "local_rate": 0.66,
        "max_step_count": 3,
        "learning_rate": 0.24,
        "beta1": 0.645,
        "beta2": 0.84,
        "warmup_rounds": 4,
        "decay_rounds": 108,
        "min_rate_fraction": 0.0964,
    },
    "fedavg-deadline": {
        "local_rate": 1.02,
        "max_step_count": 8,
        "learning_rate": 3.33,
        "momentum": 0.79,
        "deadline_seconds": 154,
    },
    "fedavg-first": {
        "local_rate": 0.991,
        "max_step_count": 8,
        "learning_rate": 3.2,
        "momentum": 0.837,
    },
    "fedprox-deadline": {
        "local_rate": 0.91,
        "max_step_count": 9,
        "learning_rate": 3.16,
        "momentum": 0.815,
        "proximal_mu": 0.0149,
        "deadline_seconds": 142,
    },
    "fedprox-first": {
        "local_rate": 0.928,
        "max_step_count": 7,
        "learning_rate": 3.63,
        "momentum": 0.795,
        "proximal_mu": 0.0275,
    },
}


def create_default_recipe(cohort_size=6000, **changes):
    return JobConfig(cohort_size=cohort_size, quorum=cohort_size // 2, **changes)


def create_control(name, settings, cohort_size=6000):
    """Weight by example count, with no dropout correction, clipping or cohort growth."""
    settings = dict(settings)
    deadline_seconds = settings.pop("deadline_seconds", None)
    training = {
        "learning_rate": settings.pop("local_rate"),
        "max_step_count": settings.pop("max_step_count"),
        "proximal_mu": settings.pop("proximal_mu", 0),
    }
    optimizer_type = AdamConfig if name.startswith("fedadam") else AverageConfig
    recipe = create_default_recipe(
        cohort_size,
        max_cohort_size=cohort_size,
        deadline_seconds=deadline_seconds or 600,
        goal_count=None if deadline_seconds else cohort_size // 2,
        close_tail_fraction=0,
        correct_dropout=False,
        max_example_count=512,
        adaptive_clipping=False,
        optimizer=optimizer_type(**settings),
        training=training,
    )
    return recipe if name.endswith("-encoded") else remove_encodings(recipe)


def create_recipes():
    controls = {name: create_control(name, settings) for name, settings in CONTROL_SETTINGS.items()}
    return {"rookfl": create_default_recipe()} | controls


def remove_encodings(recipe):
    return structs.replace(recipe, download_encoding="float32", upload_encoding="float32")
