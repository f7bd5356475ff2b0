# A Keras model with `Bidirectional` loaded only into its first instance

Status: fixed

An independent tester (a model) saw round 2 fail. The sublayers' default names, such as `forward_lstm_1`, kept the process's counter.

They are now renumbered like other default names. Models of 0.5.0 with a counter still load. An app of 0.5.0 cannot load a newly saved model with two such layers of one class.

Test: `test_bidirectional_layers_load_into_a_later_instance` in `tests/unit/client/test_client_keras.py`.
