# The drains that ferry starts ignored a site file's method

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** The manual's remedy for a distrusted spare is `method = pre-copy`. A drain for a health command, SIGTERM, a slow node or the scheduler still chose by itself.

**The cause.** Those drains read no site file, and the launch did not keep that setting.

**The fix.** The launch keeps the method that the files give to `ferry drain`, and the agents use it for the orders that ferry gives. A bad value there now ends the launch with status 2.

**The tests** are `test_the_drains_that_ferry_starts_use_the_method_of_the_launch` and `test_a_bad_line_is_named`.
