import numpy as np
import pytest

from rookfl.simulator import factored_training
from rookfl.simulator.language import Language
from rookfl.simulator.model import (
    IncompatibleJobError,
    SgdSettings,
    apply_sgd_step,
    check_model,
    compute_accuracies,
    compute_gradients,
    create_model,
    parse_sgd_settings,
    train_model,
)
from rookfl.tensors import count_parameters, flatten_tensors, get_schema

LANGUAGE = Language(seed=1)


def compute_loss(model, examples):
    losses = []
    for first, second, target in examples:
        inputs = np.concatenate([model["embedding"][first], model["embedding"][second]])
        hidden = np.maximum(inputs @ model["hidden.weight"] + model["hidden.bias"], 0)
        logits = hidden @ model["output.weight"] + model["output.bias"]
        losses.append(np.log(np.exp(logits).sum()) - logits[target])
    return np.mean(losses)


@pytest.mark.parametrize(("preset", "expected_count"), [("small", 43_584), ("large", 2_084_864)])
def test_preset_has_the_documented_parameter_count(preset, expected_count):
    model = create_model(preset, seed=1)
    check_model(model)
    assert count_parameters(get_schema(model)) == expected_count


@pytest.mark.parametrize("name", sorted(create_model("small", seed=1)))
def test_gradient_matches_finite_differences(name):
    model = {key: tensor.astype(np.float64) for key, tensor in create_model("small", 1).items()}
    # Word 3 occurs three times, and twice in one example.
    examples = np.array([[3, 3, 7], [3, 200, 9], [511, 0, 3]])
    direction = np.random.default_rng(0).normal(size=model[name].shape)
    step = 1e-6
    upper, lower = (
        compute_loss({**model, name: model[name] + sign * step * direction}, examples)
        for sign in (1, -1)
    )
    derivative = np.sum(compute_gradients(model, examples)[name] * direction)
    assert derivative == pytest.approx((upper - lower) / (2 * step), rel=1e-5)


@pytest.mark.parametrize(("proximal_mu", "expected_values"), [(0.5, [2.9, 2.805]), (0, [3, 3])])
def test_proximal_term_moves_the_model_toward_the_base(proximal_mu, expected_values):
    model, base_model = {"w": np.array([3.0])}, {"w": np.array([1.0])}
    settings = SgdSettings(learning_rate=0.1, proximal_mu=proximal_mu)
    for expected_value in expected_values:
        apply_sgd_step(model, base_model, {"w": np.zeros(1)}, settings)
        assert model["w"][0] == pytest.approx(expected_value)
    assert base_model["w"][0] == 1


def test_training_with_proximal_term_gives_a_smaller_delta_and_keeps_the_base():
    base_model = create_model("small", seed=1)
    examples = LANGUAGE.generate_examples("user", dialect=2, example_count=200)
    plain_norm, proximal_norm = (
        np.linalg.norm(flatten_tensors(train_model(base_model, examples, settings, seed=1)))
        for settings in (parse_sgd_settings({}), parse_sgd_settings({"proximal_mu": 2}))
    )
    assert 0 < proximal_norm < plain_norm / 2
    assert np.array_equal(flatten_tensors(base_model), flatten_tensors(create_model("small", 1)))


def test_training_improves_accuracy_on_another_user_of_the_dialect_only():
    model = create_model("small", seed=1)
    examples = LANGUAGE.generate_examples("trained", dialect=0, example_count=5000)
    delta = train_model(model, examples, SgdSettings(epoch_count=3), seed=1)
    trained_model = {name: model[name] + delta[name] for name in model}
    held_out_set = [LANGUAGE.generate_examples("other", dialect, 2000) for dialect in (0, 23)]
    same_accuracy, distant_accuracy = compute_accuracies(trained_model, held_out_set)
    assert compute_accuracies(model, held_out_set)[0] < 2
    assert same_accuracy > 35
    assert distant_accuracy < 20


def test_factored_training_gives_the_same_delta():
    arguments = create_model("large", seed=1), LANGUAGE.generate_examples("user", 2, 30)
    settings = SgdSettings(batch_size=8, proximal_mu=0.5)
    delta = factored_training.train_model(*arguments, settings, seed=1)
    for name, expected in train_model(*arguments, settings, seed=1).items():
        assert delta[name].dtype == np.float32
        assert np.linalg.norm(delta[name] - expected) < 1e-3 * np.linalg.norm(expected)


def test_foreign_model_is_rejected():
    with pytest.raises(IncompatibleJobError, match="synthetic"):
        check_model({"weight": np.zeros(3, np.float32)})


def test_invalid_training_setting_is_named():
    with pytest.raises(IncompatibleJobError, match="batch_size"):
        parse_sgd_settings({"batch_size": 0})
