# What a link led to through another link was not compared

**Symptom.** The working directory had a link to `../latest/day2`, and `latest` was a link to a directory. A move succeeded although `day2` differed.

**Cause.** The comparison followed a link only as far as the next one, and forgot the rest of the path.

**Fix.** It follows up to 40 links, and compares each on the way and what is at the end.

**Cost.** A directory behind two links now counts with all that is in it, as one behind a single link does.

**Test.** `tests/system/test_unseen_input.py -k through_a_link`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
