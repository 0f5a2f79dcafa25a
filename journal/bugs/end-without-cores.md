# A class that ended while all its cores were down never ended for its people

**Found by** reading the code. A test on real processes then showed it: the student never reached `PhaseEnded`, although a spare core ran.

**Cause.** People learn of the end through a core, but gateways replaced the cores only of running classes.

**Fix.** A gateway goes on replacing a class's cores, and repeating the change, for 15 minutes after it has left the list of running classes.

**Cost.** A few more entries of the directory after a core's loss. A gateway that restarts forgets the ended classes.

**Test.** `TestFaultClassThatEndsWithoutACoreGetsAnother`.
