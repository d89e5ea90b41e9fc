# A long message with 32-byte numbers aborted its receiver

**Symptom.** Under Open MPI 4, over 8 MiB of records with a `long double complex` ended in "buffer overflow detected".

**Cause.** ferry cuts a long message at multiples of 4 MiB, and Open MPI cannot unpack a part of an element of over 16 bytes.

**Fix.** A datatype with such an element is unpacked in whole instances, and the rest waits for the next piece.

**Cost.** The receiver needs memory for one packed instance of such a datatype.

**Test.** `mpi/long-message-splits-element`.

**Found by.** The reviews of 0432b01.
