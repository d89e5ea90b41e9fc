// A stand-in for NVIDIA's driver, for machines without a GPU. tests/system/harness/gpus.py sets it
// up. A node is a network namespace, and $STAND_IN_GPUS/INODE is its directory:
//
//   gpus         the driver's version, and for each GPU a line "UUID NAME MIB HAS_MIG"
//   calls        a log of the calls from outside
//   CALL.fails   makes the next such call fail
//   CALL.hangs   makes such calls wait until it is removed; they create CALL.waits
#pragma once

#include <stddef.h>

enum { gpus_max = 8, uuid_size = 41 };
enum {
  invalid_value = 1,
  out_of_memory = 2,
  illegal_state = 401,
  not_supported = 801,
  unknown = 999
};
enum { running, locked, checkpointed, failed };

struct gpu {
  char uuid[uuid_size], name[32];
  unsigned long long mebibytes;
  unsigned has_mig;
};

struct node {
  char version[32];
  int count;
  struct gpu gpus[gpus_max];
};

struct node read_node(void);

// The driver's thread in a process takes its orders through two pipes.
enum { order_pipe = 200, answer_pipe = 202 };

struct order {
  enum { tell, lock, checkpoint, restore, unlock, give_up } kind;
  char uuid[uuid_size];  // for a restore
};

struct answer {
  int status, state;
  char uuid[uuid_size];
  size_t bytes;
};
