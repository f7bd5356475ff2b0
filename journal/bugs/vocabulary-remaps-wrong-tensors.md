# The default choice of a vocabulary's tensors permuted features, and skipped a padded embedding

Status: fixed

An independent tester (a model) found it. A classifier with 1,024 words and 1,024 features fell from 100% to 11.7%. A model whose embedding has a padding row fell to 0.3%.

**Cause.** A name such as `classifier` counted as evidence of an output matrix, and tensors of any other length were never examined.

**Fix.** The rule by name is deleted, so a second matrix needs its layer's bias of that length. The default is also refused if an unchanged tensor has a length within an eighth of the old one, or any longer one unless both an embedding and a bias were found.

Refusing every longer axis would refuse the built-in LSTM with a small vocabulary. Always requiring `vocabulary_tensors` would break every documented job.

**Cost.** An untied output matrix without a bias must be listed, as must the tensors of a model with a similar hidden size. A final layer with exactly as many classes as words still looks like a next-word model.

**Test.** `test_unclear_or_padded_vocabulary_axis_is_refused`.
