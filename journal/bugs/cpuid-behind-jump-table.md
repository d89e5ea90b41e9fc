# With `--common-cpu`, a jump table could lead into a redirected `CPUID`

**Symptom.** The program crashed, with no move.

**Cause.** The jump that replaces a `CPUID` covers its neighbours too. Only direct jumps were known to lead between them.

**Fix.** In a function that has a `CPUID` and an indirect jump, each address that it names is read as a table of distances and of addresses. Giving up on such functions would have barred GCC's own test of the CPU, which has a `switch`.
The loader shows a file before it relocates it. So the file's load address is added to a table's entries, and the target of each relative relocation counts too.

**Cost.** None measured.

**Test.** `limits/cpuid-behind-jump-table` and `limits/cpuid-behind-relocated-table`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
