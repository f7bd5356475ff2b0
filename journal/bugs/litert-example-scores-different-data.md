# The LiteRT example scored an evaluation's two models on different text

Status: fixed

An independent tester (a model) compared two equal models, and their losses differed by up to 0.94. Each call scored one random window.

In an evaluation the example now scores all of the device's text, and does not train.

Test: `test_litert_example_scores_both_models_on_the_same_text` in `tests/unit/client/test_client_arguments.py`.
