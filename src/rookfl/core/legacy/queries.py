"""The queries of format 6: one level of search, and bins as shares of all devices."""

from rookfl.core.queries.spelling import search_level
from rookfl.core.queries.stages import QueryRules, estimate_share
from rookfl.core.versions.query_versions import QueryDerivation


class LegacyQueryDerivation(QueryDerivation):
    query_rules = QueryRules(
        find_words=search_level,
        estimate_bin=lambda label, share, _, *errors: estimate_share(label, share, *errors),
    )
