# Large input of equal size and time was taken to be equal

**Symptom.** A move succeeded although the destination had other input under the same name, with the same size and time of modification.

**Cause.** Beyond the first 64 MiB those two stood for the contents, since both nodes would have had to read the rest while the rank was frozen.

**Fix.** All contents on a node's own disk are compared. Once the streams are open, the source asks which directories the destination does not see, and both read
the input there side by side while the rank runs. The freeze finds the digests in each agent's cache, which is keyed by the time of change.

**Cost.** An agent's first move with such input lasts as long as the slower node needs to read it, and a file that the source can no longer read refuses the move.
`--accept local-files` spares all but open files. A source with little input sends nothing more. The state stream has a new message.

**Test.** `tests/system/test_local_directories.py -k large_input`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
