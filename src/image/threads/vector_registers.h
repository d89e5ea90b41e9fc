// The floating-point and vector registers, in a form that does not depend on the CPU's layout.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace ferry::image {

struct VectorRegisters {
  struct Component {
    std::uint32_t index = 0;  // as XSAVE numbers them
    Bytes bytes;
  };

  Bytes legacy;                       // x87 and SSE
  std::vector<Component> components;  // those in use
};

Result<VectorRegisters> capture_vector_registers(int thread);
Result<> restore_vector_registers(int thread, const VectorRegisters& registers);

}  // namespace ferry::image
