# KB1112: the history objects of a lost cold store were found one by one

- **Found by** a model tester. After an empty directory had replaced a store, `verify --cold-store` still refused the validator 330 s later, and only five of eight objects were known to be lost.
- **Cause.** The scrub reads one random object every 40 s, and a loss triggered no check of the others. A lookup that met one also reported it, so no answer was wrong.
- **Fix.** Once the scrub finds a loss, each step reads a page of up to 64 further objects, until it has read all.
- **Test.** `one_lost_object_makes_the_scrub_find_all_others`. In the tester's script the validator verifies after 40 s.
- **Cost.** One lost object causes one small read of every other.
- **An earlier backup** names objects that no longer exist, so `verify --cold-store` rightly refuses it. The manual says to take a new one.
