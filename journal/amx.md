# A thread with AMX tiles

Linux enlarges a thread's register area only when the thread first uses a tile, and until then refuses tile data from ptrace. So such a move would abort after the whole copy.
This is known from the kernel's source. The new thread now runs `ldtilecfg`, `tilezero` and `tilerelease` in the stub first, and only if its image has tile data.

**It has never run.** The CPU at hand is AMD's, and neither QEMU 7.2 nor Debian 12's Bochs 2.7 emulates AMX. The three encodings were checked with `objdump`.
`tests/programs/state/registers.c` holds two tiles through a move on any CPU that has them.
