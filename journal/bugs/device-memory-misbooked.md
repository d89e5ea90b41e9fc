# Device memory was measured once, and its copy counted as a peak

An independent tester (a model) found these four on a stand-in for the driver whose device memory takes no host memory. None has run on a real GPU.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rank grew from 100 to 1,200 MiB on its GPU during the pre-copy, and the checkpoint got it killed for host memory | The size was that of the inspection | The GPUs are listed again between the lock and the checkpoint, when the size can no longer change. Growth by over a sixteenth, or beyond the source's free memory, begins the move anew | `gpu/device-memory-grows-in-pre-copy` |
| After one move or abort, a rank needed twice its device memory to move again | The driver's copy raised the kernel's mark, which passed for the program's peak | It is left out of the marks at both ends, as a replay's log is | `gpu/second-drain-counts-device-twice` |
| A rank was put between two peaks on a GPU that another uses, and its next allocation failed | Only present sizes were compared | The most that was seen travels with the rank, and must fit beside the most that the GPU's other users were seen to have | `gpu/device-peak-not-booked` |
| For a minute after a move, the forecast lacked the device memory | The first look took a list from before the restore, and the next came 64 rounds later | No list from before a restore counts, and each glance notes the sizes, so that a change brings a thorough look | `gpu/forecast-forgets-device-memory` |

**Cost.** A move of a CUDA rank lists the GPUs once more while its CUDA calls wait. A node with such ranks lists them every 10 s, where it did so about once a minute at rest.

**What is left.** The lists are 10 s apart, so a shorter peak can be missed. The driver keeps no mark of its own.
