"""A client that lists and then only watches ends up with what a new list gives, or is refused.

One cache's machine is suspended while the collections are changed. Its monotonic clock stops, as Linux's does.
CONTROL=1: the clock runs on.
"""

from suspension import *

main(lambda rig: change_definition_while_stopped(rig, [time.CLOCK_MONOTONIC]))
