# A test of executors' memory raced the fork server

- **Found by.** One failure of `test_a_paused_call_gives_up_its_memory_and_starts_again_in_its_turn`, under load.
- **How it showed.** Its output was not kept. A fork server that is made to wait after each fork fails it every time.
- **Cause.** A node learns an executor's pid from the fork server, and counts no memory for it until then. The test
  waited for the executor, and then for 10 ms. A node looks again and again, so it only sees such an executor a little late.
- **Fix.** The test waits for the pid too.
- **Test.** That one.
