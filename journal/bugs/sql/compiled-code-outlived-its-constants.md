# Compiled code could outlive its constants and its compiler

**Found by** a review of the design, by reading.

**How it showed.** After an upgrade of numba or LLVM, or a change to an imported constant that is no integer, the old
object file was still loaded. No wrong answer is known.

**Cause.** The file's name left those out.

**Fix.** It has both versions, and every number, text, tuple and array that the module or an included one names as a
constant.

**Test.** `test_code_is_named_by_every_constant_and_by_its_compilers` in `tests/test_native.py`.
