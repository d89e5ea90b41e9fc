// Keeping a process that holds keys from dumping core, while the programs that it starts still may.
#pragma once

namespace ferry {

void forbid_core_dumps();

// While this object exists, the process has its original core limit, so that a child inherits that
// limit. Several may exist, so that one start which hangs holds up no other.
class InheritedCoreLimit {
 public:
  InheritedCoreLimit();
  InheritedCoreLimit(const InheritedCoreLimit&) = delete;
  ~InheritedCoreLimit();
};

}  // namespace ferry
