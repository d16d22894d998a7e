# A command run as root locked the service out

Found by an independent model tester.

**Symptom.** After `sudo choiceledger node erase`, the node exited with `Permission denied` until a `chown`.

**Cause.** The new file belonged to root, with mode 0600.

**Fix.** Root gives each file and directory that it creates to the owner of the parent directory, before it replaces the
old one.

**Test.** `test_commands_of_root_leave_the_files_to_the_owner` in `tests/node/test_store_recovery.py`.
