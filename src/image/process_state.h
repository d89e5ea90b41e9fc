// What a host knows about a process beyond what the kernel can tell it.
#pragma once

#include "image/kept.h"

namespace ferry::image {

struct Process::State {
  std::unique_ptr<Kept> kept;
  Result<keeper::Identity> identity;  // or why the process cannot move
  std::vector<TetherMark> tethers;
  std::vector<int> cpus;
};

bool is_transient(int socket);

}  // namespace ferry::image
