# convert dropped the generation settings

The model tester `reports` lost a second end-of-sequence token and the sampling settings. The model was
created from `config.json` alone. `convert` now also reads the `generation_config.json` beside it.

Test: `tests/torch_adapter/test_generation_config.py`.
