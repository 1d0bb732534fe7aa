"""Arrow imports pandas when it first needs it, so another thread can meet half of that module."""

import subprocess
import sys

PROGRAM = """
import sys, threading, time
from foresum.client.uploading import rows_of

assert "pandas" not in sys.modules
threading.Thread(target=__import__, args=["pandas"]).start()
while "pandas" not in sys.modules:
    time.sleep(0.001)
assert rows_of({"x": [1]}).to_pydict() == {"x": [1]}
"""


def test_an_upload_waits_for_an_import_that_is_under_way():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
