# Only the workers' account could read a COPY

**Found by** an independent test of sources and outputs.

**How it showed.** A destination of mode 755 became 700.

**Cause.** The output inherited the node's umask, and was renamed over the destination.

**Fix.** It takes the mode and group of the destination, or else of the folder above. The staging stays private. The
example unit has a `ReadWritePaths`, which was not tried under systemd.

**Cost.** A few system calls for each file.

**Tests.** `test_an_output_is_as_open_as_its_folder` in `tests/unload/test_copy.py`.
