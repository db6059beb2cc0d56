# A dead idle member made a planned stop abort its step

**Found by** a tester (a model), on release 0.5.0. After a second job had taken a machine and that machine was killed, SIGTERM of another member took 20 s and repeated a step.

**Cause.** The driver interrupts a step only once it knows each member's last lookahead, and it required a reply from every member. No round awaits an idle one, so
nothing noticed its death.

**Fix.** It requires the replies of the slots that take part in the rounds, and does not wait for the others. That costs nothing.

**Test.** `LongStepTest.MemberLeavesBesideADeadIdleMember`.
