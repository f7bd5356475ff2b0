"""Before format 6, a secure job kept the encoding of the format in which it was created."""

from rookfl.core.config import FORMAT_VERSION, JobConfig
from rookfl.core.formats import FormatRules


def get_encoding_rules(config: JobConfig) -> FormatRules:
    is_kept = config.secure_aggregation and config.format_version < FORMAT_VERSION
    return config.initial_rules if is_kept else config.rules
