# A query omitted NumPy's booleans, and ordinary Thai and Tamil words

Status: fixed

An independent tester (a model) found it. A mean of half `np.True_` and half `False` was 0. The default of 24 bytes omitted every word of over 8 Thai letters. `np.array(3.0)` instead of a list aborted the answer, which servers see.

**Cause.** Only `np.number` was converted, an array without dimensions passed for an iterable, and the size limit was chosen for Latin letters.

**Fix.** Every scalar of an array library is converted, and Kotlin counts booleans too. A bare scalar is one invalid value. The default size is the maximum, 64 bytes, and both clients count a longer word in `invalid_value_count`.

**Cost.** To repeat the creation of a stored heavy-hitters query, its file needs `max_word_size = 24`, which the refusal names. A server cannot tell an omitted key from an explicit 64, so it does not guess. A word of over 21 such letters is still omitted, because installed apps refuse a larger size.

**Test.** `test_numpy_scalars_count_like_those_of_python`, `test_default_size_includes_thai_and_tamil_words` and `test_invalid_values_give_the_vector_of_a_device_without_values`.
