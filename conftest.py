"""Many tests pay only to add a block. `test_defaults.py` runs without these choices."""

import os

os.environ.update(WULAN_ALLOW_UNREFERENCED="1", WULAN_DERIVE_REFERENCES="1")
