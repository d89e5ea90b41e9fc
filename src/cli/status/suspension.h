// Whether a launcher has stopped the ranks, as for Ctrl-Z, and none has continued them.
#pragma once

#include "protocol/tree/messages.h"

namespace ferry::cli {

inline bool is_suspended(const protocol::tree::Facts& facts) {
  return facts.signals.stopped_by() && !facts.ending;
}

}  // namespace ferry::cli
