# A piped shell failed on a block comment

**Found by** an independent test of the command.

A script exited with 1 if `/* ... */` ended it or came before a dot command. The splitter counted a closed comment as a word. It now asks the lexer whether a part has any statement.

**Test.** The test of `split` in `tests/cli/test_commands.py`.
