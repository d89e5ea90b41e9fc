# Quotes in Intel's `-configfile` reached the program

**Symptom.** `--title "spring tide"` arrived as two arguments with quotes.

**Cause.** ferry read that file as MPICH does.

**Fix.** Under Intel's rules, a word that begins with a double quote goes on to the next one. A shell's rules would be wrong: Intel's mpiexec 2021.18 keeps single quotes, backslashes and quotes within a word.

**Cost.** None.

**Test.** `control/quotes-in-intels-config-file`.

**Found by.** An independent tester (a model).
