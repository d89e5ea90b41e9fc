# A one-sided call crashed in a second session

**Symptom.** Under MPICH, a put with a derived datatype died of SIGSEGV after the program had ended one session and begun another. Under `mpiexec` it works.

**Cause.** ferry keeps a datatype's decoded form as an attribute, and kept the key for ever. The library gave that number to a key of the program's,
whose value ferry then took for its own.

**Fix.** The first window after a new start of the library drops the key, and the predefined datatypes that ferry has decoded.

**Cost.** None measured.

**Test.** `test_datatypes_and_buffered_sends_work_in_one_session_after_another[put]`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
