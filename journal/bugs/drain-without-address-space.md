# A drain that used up its agent's address space aborted it

**Symptom.** Under a tight `ulimit -v`, a drain aborted an agent with `std::bad_alloc`, and the job ended with 125. [Smaller stacks and fewer arenas](address-limit-bars-drain.md) had only moved the limit.

**Cause.** A move's threads and buffers take address space until one of them fails, which only fails the move. But the next allocation of any other thread then fails too, and the event loop, a destructor or the first lines of a thread cannot survive that.

**Fix.** Under such a limit the agent maps 32 MiB that it does not use. When `new` fails, it gives up one MiB of them and tries again. The event loop can have all of it. Other threads can have half, and only if not even 4 KiB can be allocated, so no stack or buffer takes it. A timer maps the pieces again.

Two other ways were considered. An estimate of what a drain needs would be a guess about `malloc`. To catch the exception on the loop would leave its state machines half way through an event.

**Cost.** An agent under `ulimit -v` has 32 MiB less for its moves, and wakes four times a second.

**Test.** `scale/drain-without-address-space-kills-agent`.

**Found by.** An independent tester (a model).

## What is left

The reserve is finite. An event loop that needs over 16 MiB at once, while a move holds all the rest, still aborts.
