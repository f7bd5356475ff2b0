import csv
import json
import unicodedata
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import (
    BUILT_IN_CORPUS,
    PADDING,
    count_targets,
    create_corpus,
    create_windows,
    load_corpus,
)
from rookfl.simulator.text.phones import WRITER_GROUP, draw_windows
from rookfl.simulator.text.records import MAX_FILE_BYTES, CorpusError, Record, read_records
from rookfl.simulator.text.words import split_words

SEEDED = settings(derandomize=True, deadline=None)
TEXTS = st.text(
    st.sampled_from(',;|"\n\t a') | st.characters(codec="utf-8", exclude_characters="\r")
)
NAMES = TEXTS.map(str.strip).filter(bool)
RECORDS = st.lists(st.builds(Record, NAMES, TEXTS.map(str.strip), NAMES), max_size=5)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("corpus")


def decode_words(corpus, tokens):
    return {corpus.vocabulary[token] for token in tokens[tokens != PADDING]}


@SEEDED
@given(
    RECORDS,
    st.permutations(Record._fields),
    st.sampled_from(",;\t|"),
    st.sampled_from(["\n", "\r\n"]),
    st.sampled_from(["utf-8", "utf-8-sig"]),
)
def test_files_round_trip(directory, records, columns, delimiter, newline, encoding):
    rows = [record._asdict() for record in records]
    with (directory / "corpus.csv").open("w", encoding=encoding, newline=newline) as file:
        writer = csv.DictWriter(file, columns, delimiter=delimiter, lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
    lines = [json.dumps(row, ensure_ascii=False) for row in rows]
    (directory / "corpus.jsonl").write_text("\n\n".join(lines), encoding, newline=newline)
    assert list(read_records(directory / "corpus.csv")) == records
    assert list(read_records(directory / "corpus.jsonl")) == records


@SEEDED
@given(
    st.sampled_from([(".csv", b""), (".csv", b"user,text\n"), (".jsonl", b'{"user":1,"text":')]),
    st.binary() | TEXTS.map(str.encode),
)
def test_arbitrary_content_gives_records_or_an_error_with_the_path(directory, start, content):
    path = directory / f"arbitrary{start[0]}"
    path.write_bytes(start[1] + content)
    try:
        assert all(record.user for record in read_records(path))
    except CorpusError as error:
        assert str(error).startswith(str(path))


def test_spreadsheet_export_is_read(tmp_path):
    path = tmp_path / "Export.CSV"
    path.write_text('Messages;;\n\nDate; User ;TEXT;\n1.2.;7;"hi; you";\n;;;\nDate;User;Text\n')
    assert list(read_records(path)) == [Record("7", "hi; you")]


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", b"", "must end in one of .jsonl"),
        ("a.csv", b"author,text\nann,hi\n", "columns user and text"),
        ("a.csv", b"user,text,text\n", "line 1: the column text is repeated"),
        ("a.csv", b"user,text\nann,hi, you\n", "line 2: the row has 3 fields"),
        ("a.csv", b'user,text\nann,"hi\nbob,yes\n', "line 3: unexpected end of data"),
        ("a.tsv", b'user\ttext\tsource\nann\t"a\nb"\tchat\n', "line 2: .* no tab or line break"),
        ("a.tsv", b'user\ttext\nann\t"a\nb"\n', "line 3: .* no tab or line break"),
        ("a.csv", b"user,text\nann\n", "line 2: text is missing"),
        ("a.csv", b"user,text\n1.23457E+15,hi\n", "line 2: user is .* a rounded number"),
        ("a.csv", b"user,text\n,hi\n", "line 2: user is empty"),
        ("a.csv", b"user,text\nann,caf\xe9\n", "not UTF-8"),
        ("a.jsonl", b'\n{"user": null, "text": "hi"}', "line 2: user is null"),
        ("a.jsonl", b'[{"user": 1, "text": "hi"}]', "line 1: expected one JSON object"),
        ("a.jsonl", b'{"user": 1, "text": "..."}', "has no words"),
        ("a.csv", b"user,text\nann,hi\nbob,hi\n", "text by 2 users; 3 are required"),
        ("a.csv", b"user,text\nann,a\nbob,b\ncy,c\n", "none of the training users' 1 most"),
    ],
)
def test_invalid_corpus_names_the_cause(tmp_path, name, content, message):
    (tmp_path / name).write_bytes(content)
    with pytest.raises(CorpusError, match=message):
        load_corpus(str(tmp_path / name), 100)


def test_oversized_file_is_refused(tmp_path):
    with (tmp_path / "large.csv").open("wb") as file:
        file.truncate(MAX_FILE_BYTES + 1)
    with pytest.raises(CorpusError, match=f"the limit is {MAX_FILE_BYTES}"):
        load_corpus(file.name, 100)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("... Don\u2019t GO, 'Al'?! ok", ["don't", "go", "al", ".", "ok"]),
        ("cafe\u0301 café", ["café", "café"]),
        ("नमस्ते दुनिया।", ["नमस्ते", "दुनिया", "."]),
        ("你好ok。", ["你", "好", "ok", "."]),
        ("3.14 or 1,000.5, e.g. note:_a_b_", ["3.14", "or", "1,000.5", "e.g", ".", "note", "a_b"]),
        ("don\u00b4t co\u00adop\u200f a\u200bb", ["don't", "coop", "a", "b"]),
        ("ok\u2764\ufe0f \U0001f44d\U0001f3fd brand\u2122", ["ok", "brand"]),
        ("\u0130yi I\u0307yi col·lecció", ["iyi", "iyi", "col·lecció"]),
        ("コーヒーok", ["コーヒー", "ok"]),
        ("ที่นี่", ["ที่", "นี่"]),
        ("ສະບາຍດີ", ["ສ", "ະ", "ບ", "າ", "ຍ", "ດີ"]),
        ("សួស្តី", ["សួ", "ស្", "តី"]),
        ("မြန်မာ", ["မြ", "န်", "မာ"]),
    ],
)
def test_words_are_split_in_each_script(text, expected):
    assert split_words(text) == expected


@pytest.mark.parametrize(
    "word",
    [
        "\u0645\u06cc\u200c\u0631\u0648\u0645",  # Persian, with a zero-width non-joiner
        "\u0dc1\u0dca\u200d\u0dbb\u0dd3",  # Sinhala, with a zero-width joiner
        '\u05e6\u05d4"\u05dc',  # A Hebrew acronym
        "\u05e6\u05d4\u05f4\u05dc",
        "\u05e7\u05d5\u05d8\u05d2'",
        "\u056b\u055e\u0576\u0579",  # An Armenian question
        "안녕하세요",
    ],
)
def test_word_with_inner_punctuation_or_joiners_stays_whole(word):
    assert split_words(f"({word}) {word}") == [word, word]


@SEEDED
@given(st.text(), st.text())
def test_words_depend_on_neither_their_neighbors_nor_the_normal_form(first, second):
    def list_words(text):
        return [word for word in split_words(text) if word != "."]

    assert list_words(f"{first} {second}") == list_words(first) + list_words(second)
    assert split_words(unicodedata.normalize("NFD", first)) == split_words(first)
    assert not any(character.isspace() for word in list_words(first) for character in word)


@SEEDED
@given(st.lists(st.text('" a,', max_size=6).map(str.strip), max_size=6), st.booleans())
def test_each_line_of_a_tsv_file_is_one_record(directory, texts, is_text_first):
    rows = [("user", "text"), *((f"user-{index}", text) for index, text in enumerate(texts))]
    lines = ["\t".join(row[::-1] if is_text_first else row) + "\n" for row in rows]
    (directory / "corpus.tsv").write_text("".join(lines))
    records = list(read_records(directory / "corpus.tsv"))
    assert [(r.user, split_words(r.text)) for r in records] == [
        (user, split_words(text)) for user, text in rows[1:]
    ]


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_tsv_file_with_an_exporters_quotes_is_read(tmp_path, quoting):
    records = [Record("ann", '"Hi," she said'), Record("bob", '27"'), Record("cy", "ok")]
    with (tmp_path / "a.tsv").open("w", newline="") as file:
        csv.writer(file, delimiter="\t", quoting=quoting).writerows([Record._fields, *records])
    assert list(read_records(tmp_path / "a.tsv")) == records


@SEEDED
@given(st.integers(2, 200))
def test_windows_predict_each_token_once_from_its_predecessor(token_count):
    windows = create_windows(np.arange(token_count, dtype=np.int32))
    is_target = windows[:, 1:] != PADDING
    assert windows[:, 1:][is_target].tolist() == list(range(1, token_count))
    assert windows[:, :-1][is_target].tolist() == list(range(token_count - 1))
    assert count_targets(windows) == token_count - 1


@SEEDED
@given(st.permutations(range(30)), st.floats(0, 1, exclude_max=True), st.integers(1, 50))
def test_splits_and_phones_keep_authors_apart(users, position, example_count):
    records = [Record(str(user), f"by author{user} " * (30 + user)) for user in users]
    corpus = create_corpus(records, 100)
    assert np.array_equal(corpus.tokens, create_corpus(sorted(records), 100).tokens)
    assert len(decode_words(corpus, corpus.tokens) - {".", "by"}) == 30 - 3 - 3
    for held_out_set in corpus.held_out_sets.values():
        tokens = np.concatenate(list(held_out_set.values()))
        assert decode_words(corpus, tokens) == {".", "by", "<unknown>"}
    # Each cluster has one author, whom the length of the text identifies.
    sets = corpus.held_out_sets.values()
    assert len({count_targets(windows) for split in sets for windows in split.values()}) == 6
    windows = corpus.get_phone_windows(position, example_count)
    assert count_targets(windows) == example_count
    assert len(decode_words(corpus, windows) - {".", "by"}) <= 1


@pytest.mark.parametrize("has_sources", [True, False])
def test_dropout_depends_on_the_source_or_on_the_cluster(has_sources):
    words = ["tea", "coffee"] * 100
    records = [
        Record(str(index), f"{word} " * 20, word if has_sources else "text")
        for index, word in enumerate(words)
    ]
    corpus, population = create_corpus(records, 100), Population(Scenario(groups=(WRITER_GROUP,)))
    counts, dropouts = Counter(), Counter()
    for phone in map(population.derive_phone, range(2000)):
        (word,) = decode_words(corpus, draw_windows(corpus, population, phone)) - {"."}
        counts[word] += 1
        dropouts[word] += phone.dropout_probability
    assert counts["tea"] == pytest.approx(1000, abs=100)
    low, high = sorted(dropouts[word] / counts[word] for word in counts)
    assert low < 0.2 and high > 0.6


def test_built_in_corpus_has_three_sources():
    corpus = load_corpus(BUILT_IN_CORPUS, 2000)
    assert list(corpus.held_out_sets["test"]) == ["chat", "plays", "speeches"]
    assert {"haha", "thou", "congress"} <= set(corpus.vocabulary)
    assert "exeunt" not in corpus.vocabulary
    assert len(corpus.tokens) > 2_500_000
    assert len(corpus.find_common_prefixes()) == 6


def test_whole_float_user_and_color_codes_are_normalized(tmp_path):
    (tmp_path / "a.jsonl").write_text(r'{"user": 12.0, "text": "\u001b[32mhi\u001b[0m"}')
    assert list(read_records(tmp_path / "a.jsonl")) == [("12", "hi", "text")]
