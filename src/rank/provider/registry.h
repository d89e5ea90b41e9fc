// The memory that MPI has opened to other ranks. Nothing is pinned: a key only names a range.
#pragma once

#include <rdma/fi_domain.h>

#include "base/bytes.h"

namespace ferry::rank::provider {

fi_ops_mr& registration_calls();

MutableByteView registered_memory(std::uint64_t key, std::uint64_t offset, std::uint64_t bytes);

}  // namespace ferry::rank::provider
