import resource
import subprocess
import sys

READ_TABLE_SIZE = """
import re
from rookfl.system.process.descriptors import prepare_descriptors

prepare_descriptors()
print(re.search(r"FDSize:(.*)", open("/proc/self/status").read())[1])
"""


def test_descriptor_table_is_allocated_before_the_first_connection():
    table_size = int(subprocess.check_output([sys.executable, "-c", READ_TABLE_SIZE]))
    assert table_size >= min(65_536, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
