"""Which devices a secure routed job takes from its entry job."""

from types import SimpleNamespace

from rookfl.core.config import TargetingConfig
from rookfl.node.routing import JobRouter
from rookfl.protocol.device import MASKED_ENCODING, MASKED_ENCODINGS, CheckIn


def test_app_that_cannot_mask_stays_with_the_entry_job():
    targeting, router = TargetingConfig(entry_job="entry"), JobRouter()
    job = SimpleNamespace(targeting=targeting, has_rounds=True, is_finished=False, is_secure=True)
    router.update_routes("secure", None, job)
    for encodings, expected_id in [
        ((), "entry"),
        ((MASKED_ENCODING,), "entry"),
        (tuple(MASKED_ENCODINGS), "secure"),
    ]:
        request = CheckIn(encodings=encodings, routed_round_ids={})
        assert router.route_check_in("entry", "device", request)[0] == expected_id
