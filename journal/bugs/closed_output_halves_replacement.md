# `tidemark member replace` exits with 0 and leaves the old member, if nobody reads its output

Status: fixed.

**Found by** a model tester of the operator's commands.

**How it showed.** After an overrule and one removal, the cluster had two members. `member replace` of the lost one, with its standard output on a closed pipe,
exited with 0. The list then had both the old member and the new one, although that exit code promises success. It showed in 3 of 3 runs, and not with the pipe open.

**Cause.** The command printed between its addition and its removal, and a closed pipe counts as success.

**Fix.** It prints last. `overrule` likewise waits for the member before it minds a closed pipe.

**Test.** `store::interrupted_commands::a_replacement_is_whole_although_nobody_reads_its_output`. The script is `bugs/scripts/closed_output_halves_replacement.py`.

**Cost.** None.

**Tried and failed.** Nothing.
