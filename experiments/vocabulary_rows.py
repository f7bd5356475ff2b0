"""Compares initial values for the rows of new tokens (journal/targeting.md)."""

import numpy as np

from rookfl.simulator.language import VOCABULARY_SIZE
from rookfl.simulator.model import SgdSettings, create_model, evaluate_model, train_model
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.tensors.vocabulary import extend_vocabulary


def main() -> None:
    population = Population(Scenario())
    phones = map(population.derive_phone, range(3000))
    examples = np.concatenate([population.generate_examples(phone) for phone in phones])
    held_out, model = examples[:10_000], create_model("small", 0)
    delta = train_model(model, examples[10_000:], SgdSettings(batch_size=64, epoch_count=3), 0)
    model = {name: model[name] + delta[name] for name in model}
    print("source", evaluate_model(model, held_out))
    # An offset in all logits does not change the source's predictions.
    for offset in (0, -5):
        source = model | {"output.bias": model["output.bias"] + offset}
        extended = extend_vocabulary(source, VOCABULARY_SIZE, 2 * VOCABULARY_SIZE, ["*"])
        print(offset, "mean", evaluate_model(extended, held_out))
        for label, scale in (("zeros", 0), ("random", 1)):
            for name in ("output.weight", "output.bias"):
                extended[name][..., VOCABULARY_SIZE:] = scale * create_model("small", 1)[name]
            print(offset, label, evaluate_model(extended, held_out))


if __name__ == "__main__":
    main()
