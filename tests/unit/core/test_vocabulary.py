"""A remapping that is ambiguous, or that keeps few rows, is refused."""

import numpy as np
import pytest

from rookfl.tensors import InvalidModelError
from rookfl.tensors.vocabulary import (
    VOCABULARY_KEY,
    extend_vocabulary,
    get_vocabulary,
    parse_vocabulary,
    remap_vocabulary,
)

WORDS = [".", "<unknown>", "café", "d", "e", "f", "see", "later"]
EMBEDDING = {"embedding.weight": (8, 3)}
OUTPUT = {"dense.weight": (8, 2), "dense.bias": (8,)}


def create_model(shapes):
    generator = np.random.default_rng(0)
    return {name: generator.standard_normal(shape, np.float32) for name, shape in shapes.items()}


@pytest.mark.parametrize(
    "other_shapes",
    [
        {"lstm.weight_ih": (8, 3), "lstm.weight_hh": (8, 2), "lstm.bias": (8,)},
        {"up.weight": (8, 3), "down.weight": (3, 8)},
        {"wpe.weight": (8, 3)},
    ],
)
@pytest.mark.parametrize("word_shapes", [EMBEDDING, EMBEDDING | OUTPUT])
def test_other_axis_of_the_old_length_needs_vocabulary_tensors(word_shapes, other_shapes):
    model = create_model(word_shapes | other_shapes)
    with pytest.raises(InvalidModelError, match=r"vocabulary_tensors: .*embedding.weight"):
        remap_vocabulary(model, WORDS, WORDS[::-1], ["*"])
    with pytest.raises(InvalidModelError, match="vocabulary_tensors"):
        extend_vocabulary(model, 8, 9, ["*"])
    remapped = remap_vocabulary(model, WORDS, WORDS[::-1], list(word_shapes))
    for name, tensor in model.items():
        assert np.array_equal(remapped[name], tensor[::-1] if name in word_shapes else tensor)


@pytest.mark.parametrize("shapes", [EMBEDDING | OUTPUT, EMBEDDING])
def test_embedding_with_its_copy_and_an_output_layer_is_unambiguous(shapes):
    model = create_model(shapes)
    model["shared.weight"] = model["embedding.weight"].copy()
    remapped = remap_vocabulary(model, WORDS, WORDS[::-1], ["*"])
    assert all(np.array_equal(remapped[name], tensor[::-1]) for name, tensor in model.items())


@pytest.mark.parametrize(
    "shapes",
    [
        {"embedding": (64, 4), "classifier.weight": (3, 64), "classifier.bias": (3,)},
        {"embedding": (64, 4), "lm_head.weight": (64, 4)},
        {"embedding": (65, 4), "output.weight": (64, 4), "output.bias": (64,)},
        {"embedding": (64, 4), "output.weight": (63, 4), "output.bias": (63,)},
        {"embedding": (64, 4), "output.weight": (128, 4)},
        {"embedding": (500, 4), "output.weight": (64, 4), "output.bias": (64,)},
        {"embedding": (65, 4), "up.weight": (64, 4), "up.bias": (64,), "down.weight": (4, 64)},
    ],
)
def test_unclear_or_padded_vocabulary_axis_is_refused(shapes):
    words = list(map(str, range(64)))
    with pytest.raises(InvalidModelError, match="vocabulary_tensors"):
        remap_vocabulary(create_model(shapes), words, words[::-1], ["*"])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("\n".join([*WORDS, "fam\t-3.5"]), "line 9 .* second column"),
        ("\n".join([*WORDS[:3], *(f"{word} 12" for word in WORDS[3:])]), "only 3 common words"),
        ("\n".join(WORDS) + "slaps\nfam\n", "line 8 .*'laterslaps'.* final newline"),
        ("\n".join([*WORDS, "\ufefffam"]), "line 9 .* byte order mark"),
        ("\n".join(WORDS).replace("é", "e\u0301"), "line 3 .* its form"),
        ("\n".join(WORDS).replace("see", " see"), "line 7 .* spaces"),
    ],
)
def test_file_that_would_discard_rows_is_refused(text, message):
    with pytest.raises(InvalidModelError, match=message):
        remap_vocabulary(
            create_model(EMBEDDING), WORDS, parse_vocabulary(text.encode(), "new.txt"), ["*"]
        )


def test_two_steps_replace_most_words():
    model, new_words = create_model(EMBEDDING), [".", *"stuvwxyz"]
    both = WORDS + new_words[1:]
    remapped = remap_vocabulary(remap_vocabulary(model, WORDS, both, ["*"]), both, new_words, ["*"])
    assert np.array_equal(remapped["embedding.weight"][0], model["embedding.weight"][0])


def test_recorded_word_with_a_tab_stays_readable():
    assert get_vocabulary({VOCABULARY_KEY: "a\t1\nb\t2\n"}) == ["a\t1", "b\t2"]
