# KB298: a validator of an abandoned set bans its peers (open)

- **Found by** a model tester, in 2 of 8 runs. After an override had given up a replacement, a validator started from a directory of the abandoned chain. It stayed at `awaiting signing floor` instead of exiting. The chain continued.
- **Cause.** It takes the peers' messages for malformed under its own set, and the ban probably precedes the detection of the conflict. The peers' warning needs a current status of that validator, so it does not persist.
- **Not fixed.** No fix was tried, and no test shows it.
