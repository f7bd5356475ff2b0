# A new vocabulary of equal size permuted an LSTM's gates

Status: fixed

An independent tester (a model) found it. With 1,024 words and 256 hidden units, a reordered list took the accuracy from 100% to 0%. A file with SentencePiece's scores kept 3 of 500 rows, and the manual's `cat` could merge two words.

**Cause.** The default `vocabulary_tensors` took every axis of the old length, and one common word was enough to accept a file.

**Fix.** The default accepts one embedding, one output matrix and one bias, with their equal copies. A matrix is an output if its layer has that bias. A rule by name [was wrong](vocabulary-remaps-wrong-tensors.md).
Anything more is refused with the list of candidates. A file is refused if it has a tab, if under half of the shorter list is common, or if a word loses its row to a damaged form of itself.

| Option, compared by reasoning | Verdict |
|---|---|
| Always require `vocabulary_tensors` | It breaks the guide and every documented job. |
| Count matrices only | A tied embedding and a position table of that length are two matrices too. |
| Half of the *old* words must remain | It refuses a pruned vocabulary, and leaves no way to change the language. With the shorter list, a union and then a subset do that. |
| Drop a second column | A guess: the word may be in either column. |

**Cost.** A model with further word-indexed tensors, or with an output matrix that has no bias, must list them. A model that already records words with tabs opens, but a new file cannot repeat them.

**Test.** `tests/unit/core/test_vocabulary.py`.
