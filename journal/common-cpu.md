# `--common-cpu` and code that asks the CPU itself

## The problem

`--common-cpu` set `GLIBC_TUNABLES` and one variable each for OpenBLAS, MKL and NumPy, and the move then trusted
that the rank used nothing more. In the lab a Fortran rank moved from Haswell to Sandy Bridge, and died of SIGILL in
`MATMUL` after the commit: libgfortran runs `CPUID` itself, and has no setting.

We guessed that few libraries do that. Of those that the example model loads, ten do:

| Library | `CPUID`s | Library | `CPUID`s |
|---|---|---|---|
| libgnutls | 23 | libstdc++ | 7 |
| libgfortran, libgcc_s | 13 each | libopen-pal, liblzma | 2 each |
| libzstd | 12 | libhwloc, libnettle | 1 each |
| libcrypto | 10 | | |

There is a second case, with no crash. A library that asks lazily, after a move to a newer CPU, picks FMA code that an
undisturbed run would not have used, and the result differs with exit status 0.

## Options

| Option | Why not |
|---|---|
| More variables | libgfortran and zstd have none, and the list never ends |
| Refuse every move to fewer features | Safe, but nothing is left of `--common-cpu` |
| Refuse only if the loaded code has a `CPUID` | Every MPI program has one, in hwloc. A list of harmless libraries would still refuse all Fortran and all netCDF |
| CPUID faulting, `ARCH_SET_CPUID` | Exact, but absent on most AMD CPUs and under emulation. It also needs a SIGSEGV handler, which gfortran's runtime replaces |
| Replace `CPUID` with a trapping instruction | The same fight over handlers and signal masks |
| **Replace it with a jump, as the file is loaded** | Chosen. It needs a disassembler, and can fail at a site; then the move is refused |

## How it works

- The code must change before it first runs. libgcc asks in a constructor, and ifunc resolvers ask during relocation, so a
  preloaded library is too late. `LD_AUDIT`'s `la_objopen` comes earlier, also for `dlopen`.
- `CPUID`'s two bytes also occur inside other instructions and in data: 15 times in libcrypto, where 10 are real. So each hit's
  function is found in `.eh_frame_hdr`, and decoded from its start with Zydis.
- A jump takes five bytes, so neighbouring instructions are copied out with the `CPUID`, unless a jump leads between them.
  In a function with an indirect jump, each address that it names is read as a jump table.
- The answers are recorded when the process starts: maker, model and caches too, since libraries choose block sizes by them, and
  so the order of sums. Leaf 7 shows only features that ferry knows, so that those of future CPUs are hidden.
- The library reports the first file that it could not change, at a fixed address. Without a clean report the rank is judged
  by the real CPUs that it has run on.

The first version copied only instructions that work at any address. Loading all 1,109 shared libraries of a test machine
showed that this left libstdc++, which has a `CPUID` between a conditional jump and a relative address, and libnettle, which has no unwind
table. With those two kinds of instruction relocated, and long runs of valid code trusted, none is left.

Loading libLLVM, the largest, took 0.15 s in place of 0.04 s. Nothing runs slower afterwards, except through the hidden features.
The variables for MKL and NumPy are gone. NumPy, OpenSSL, libstdc++ and `gcc -march=native` were seen to obey the new answers; MKL was not tried.

## Moves that now need `--accept cpu`

Without `--common-cpu`, a move to a CPU with wider vectors or FMA used to pass. It has the second case above, so it is refused
unless accepted. So is a move to another maker's CPU, even with `--common-cpu`: `RCPPS`, `RSQRTPS` and the x87 functions are only
specified to an error bound. The emulator has no AVX-512 and computes those alike for all models, so the lab tests the refusals
and not these differences.

## What no fix can reach

A rank can still die of SIGILL on an older CPU in two ways. Deleting the option would end both, and with it every drain between unlike nodes, which sites with several generations need. So it stays, and they are limits.

| The rank | Why no look can tell | Test |
|---|---|---|
| Runs `CPUID` in code that it generates | That code passes no loader, and may be gone again before a move. A run that has asked and one that has not then differ only in data. Only some CPUs can trap the instruction. To refuse every rank that has had executable anonymous memory would refuse all that use libffi or a just-in-time compiler | `limits/cpuid-in-generated-code` |
| Has a library that runs `CPUID`, and also uses newer instructions without asking | A library that chooses its code has the same instructions. Whether a path to them passes the question is a property of all its runs, which is undecidable. To refuse both would refuse libgfortran, FFTW and OpenBLAS, for which the option exists | `limits/library-partly-for-newer-cpu` |

A second reader (a model) has checked both proofs, and found no gap.

## Programs that did not start, or started slowly

`libmkl_rt` died of `LD_BIND_NOW=1`, a linked MKL took 20 to 34 s to start, and libraries with large thread-local arrays could not be loaded.

**Lazy binding.** The variable was there because the linker's `XSAVE` names all vector registers, and would overrun its space on a larger CPU. Hiding XSAVE from the
C library would have hidden AVX too. The library now clears, in the linker's code, the bits of the mask that the first CPU lacks. A mask from the common features would be wrong:
it would lose the arguments of a program that was compiled for the first CPU.
The mask alone was not enough: in the lab a rank died on Nehalem, which has no `XSAVE`. So where AVX is hidden, XSAVE is hidden too.

**Thread-local storage.** Under `LD_AUDIT` the linker sizes it before it loads the libraries. A large fixed reserve would come out of every thread's stack, and still have a limit.
So the reserve is 3 KiB, and a program whose libraries need more is started again with that much, before any of its code has run.

**Time.** CPU seconds to load MKL's three libraries and its kernels, on a busy machine:

| Change | Kernels | All features common | Some hidden |
|---|---|---|---|
| Before | AVX2 | 1.0 | 2.4 |
| A trie of instruction lengths before Zydis, and `memchr` | AVX2 | 0.65 | 1.4 |
| And a bitmap of jump targets for a `std::set` | Default | 0.19 | 0.30 |
| The same | AVX-512, with vector mathematics | 0.85 | 1.7 |
| And no register numbers in the trie's keys | AVX-512, with vector mathematics | 0.53 | 0.90 |

We guessed that the disassembler was the cost, and built the trie first. A whole job with the default kernels then still took 17 s. The bitmap ended that:
each address that a function with a `CPUID` names adds 4,096 possible targets, nearly all outside the function.
That job now takes 0.6 to 0.8 s, and 0.13 s without the option. With emulators running on the same cores it took 1.7 s and 0.3 s.
