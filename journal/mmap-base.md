# The mmap base

## The problem

Job scripts for Fortran models often run `ulimit -s unlimited` in a wrapper. With address randomisation off, such a
rank moved without an error, and crashed later in a deep recursion.

The kernel looks for free addresses downwards from a process's mmap base. It sets the base at exec, from the stack
limit and the personality, and so keeps the room above it free for the stack. The rebuilt process was a fork of a keeper
that had been executed with the agent's limit of 8 MiB. Its old mappings were in place, but its next ones went just below
the stack. Randomisation only hides this: it puts a gap of unknown size there.

## Options

| Option | Result |
|---|---|
| Set the base with `PR_SET_MM_MAP`, like the heap's bounds | The call has no field for it |
| Reserve the stack's room with an inaccessible mapping | The stack cannot grow into a mapping, so something would have to shrink it on each fault. Not built |
| Execute the keeper with the rank's own stack limit and personality | The program may have changed both since its exec, and a random base would be drawn anew. Not built |
| **Execute the keeper without randomisation, with the stack limit that gives the source's base** | Chosen (`memory/mmap_base.h`) |

No file in `/proc` shows the base. The dynamic loader is the first thing that exec maps there, so `AT_BASE` gives it to
within the loader's size.

The formula is the kernel's and may change. So the destination does not trust it: it maps one page in the empty process, and
refuses the move if the address leaves the stack less room than it had.

## What is not exact

A random base for an unlimited stack lies below the lowest that any limit gives. It is drawn again, and may differ by up to 16 TiB.
The stack keeps at least 32 TiB of room. `mmap_base_test.cpp` moves six combinations of limit and personality.
