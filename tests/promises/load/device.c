// State in device memory. The reference keeps it in host memory.
#include "../../programs/gpu/driver_calls.h"
#include "load.h"

enum { block_size = 1 << 16, block_count = 128 };

static void copy(void* to, const void* from) {
  if (options.steps)
    memcpy(to, from, block_size);
  else
    CUDA(cuMemcpy, to, from, (size_t)block_size);
}

void use_device(void) {
  static char *state, block[block_size];
  if (step == 0) {
    state = options.steps ? malloc(block_count * block_size)
                          : start_cuda_with(block_count * block_size);
    for (int index = 0; index < block_count; index++) {
      fill(block, block_size, mix(rank, index));
      copy(state + index * block_size, block);
    }
  }
  for (int turn = 0; turn < 8; turn++) {
    char* place = state + dice(170, rank, turn) % block_count * block_size;
    copy(block, place);
    digest = mix(digest, hash(block, block_size));
    fill(block, block_size, digest);
    copy(place, block);
  }
  value("device", digest);
}
