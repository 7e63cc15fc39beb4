# KB71: an earlier clock step defeated the guard

A model tester stepped all clocks by 1.5 s, and by an hour just before the five minutes of that hold ended. Blocks were stamped an hour ahead, and valid transfers expired.

`LocalClock` kept the time of the first step, and accepted whatever offset it saw five minutes later. It now keeps the step's offset too, and a move of over 1 s from it restarts the hold.

Test: `each_step_is_held_for_five_minutes_of_its_own`, which fails without the fix. The tester's script passes. Cost: a clock that keeps jumping is never accepted, unless `f + 1` peers agree with it.
