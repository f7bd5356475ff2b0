# `save_module` froze the observers of quantization-aware training

Status: fixed

An independent tester (a model) found it. The last version still had `min_val = inf`, and its converted model scored 51% to 56% instead of 100%.

**Cause.** A buffer that is not finite was recorded as a frozen constant.

**Fix.** A statistic is recorded as averaged, so `job create` refuses an infinite one, and says to run one batch. No mean delta can leave infinity. A refusal in `save_module` would leave no remedy for an observer that no batch reaches, whereas `frozen_tensors` is one.
Buffers are also copied before NumPy reads them, which had stopped a per-channel observer from resizing.

**Cost.** One transient copy of each buffer. Stored jobs keep their roles.

**Test.** `test_job_of_observers_without_a_batch_is_refused`.
