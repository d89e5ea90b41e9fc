// Open MPI 5's reads of long messages from their senders' memory. They go by the lane of windows,
// so the service thread answers for a sender that does not call MPI.
#pragma once

#include "protocol/channel/frame.h"
#include "rank/endpoint.h"

namespace ferry::rank::mpi::open_mpi_5 {

// The tags of windows count up from 0.
constexpr std::uint64_t question_tag = protocol::channel::two_sided_bit;

struct Question {
  std::uint64_t address;
  std::uint64_t bytes;
  std::uint64_t answer_tag;  // above question_tag
};

// From now on, and for the life of the process.
void answer_reads();

}  // namespace ferry::rank::mpi::open_mpi_5
