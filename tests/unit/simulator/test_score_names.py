import pytest

from rookfl.simulator.model import IncompatibleJobError
from rookfl.simulator.scoring import check_maximized_scores


@pytest.mark.parametrize("key", ["mae", "val_MAE", "wer", "cross_entropy", "smape", "rmsle", "bpc"])
def test_metric_whose_lowest_value_is_best_is_refused(key):
    with pytest.raises(IncompatibleJobError, match="highest score first"):
        check_maximized_scores({key: 1.0})


def test_groups_and_maximized_metrics_are_accepted():
    check_maximized_scores(dict.fromkeys(["ce", "kl", "ae", "mai", "map", "f1", "answer"], 1.0))
