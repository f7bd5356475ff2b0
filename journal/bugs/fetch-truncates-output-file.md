# A failed `job fetch` or `backup fetch` destroyed the existing output file

Status: fixed

An independent tester (a model) found it by reading. Both commands wrote in place, so a full disk left a truncated model where a whole one had been.

They now write a temporary file beside the target and rename it. A symbolic link is followed, and a pipe or device is still written directly.

Cost: the directory must be writable and have room for both files, and the output is a new file, without the old one's owner or hard links.

Test: `tests/integration/cli/test_output_files.py`.
