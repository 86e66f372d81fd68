# `tidemark backup` hangs if its member freezes during the download

Status: fixed.

**Found by** a model tester of the operator's commands.

**How it showed.** The member got SIGSTOP once the download had begun. The command was still waiting after 30 s in 4 of 4 runs, two of them with `--history`,
and after 90 s in a longer trial. The manual says that a server which answers no ping is dropped after 11 s. So a scheduled backup neither ends nor
fails, even if the other members serve. It fails at once if the member is killed instead.

**Cause.** The command dropped its client before the download. hyper then took the connection for idle, and sent no pings.

**Fix.** The client lives until the download ends.

**Test.** `store::interrupted_commands::a_backup_fails_if_its_member_freezes_during_the_download`. The script is `bugs/scripts/backup_hangs_at_frozen_member.py`.

**Cost.** None.

**Tried and failed.** Nothing.
