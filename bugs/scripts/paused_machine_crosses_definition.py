"""A client that lists and then only watches ends up with what a new list gives, or is refused.

One cache's virtual machine is paused while the collections are changed, and all its clocks stop.
CONTROL=1: they run on.
"""

from suspension import *

main(lambda rig: change_definition_while_stopped(rig, [time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME, time.CLOCK_REALTIME]))
