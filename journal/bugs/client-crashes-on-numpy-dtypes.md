# A float64 Flower client and a profile with NumPy numbers crashed

Status: fixed

Independent testers (models) found both. The Flower adapter passed the job's float32 arrays to a float64 model. It now calls `get_parameters` once, and converts to its floating-point dtypes.

`PersistentDevice` could not store a `TrainingProfile` with NumPy numbers. The profile now converts them.

Test: `test_flower_client_receives_its_own_dtypes` and `test_profile_with_numpy_numbers_can_be_stored` in `tests/unit/client/test_client_arguments.py`.
