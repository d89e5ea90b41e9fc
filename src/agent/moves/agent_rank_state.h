// The state that an agent keeps for a rank. In a move it follows the process on a state stream.
#pragma once

#include "agent/link_broker/link_broker.h"
#include "agent/output/spool.h"
#include "base/stream.h"
#include "protocol/fence/messages.h"
#include "protocol/move/memory_needs.h"

namespace ferry::agent {

struct AgentRankState {
  protocol::RankStage stage = protocol::RankStage::initialized;
  Bytes output;
  std::vector<LinkBroker::RankLocation> peers;
  Tree::SignalLog signals_seen;     // by the rank; its next host sends it the job's later ones
  std::vector<int> signals_unsent;  // of those, and of the step signals
  StepSignals::Counts step_signals_seen;
  std::vector<protocol::fence::Fence> fences;       // that the rank is behind
  std::vector<std::string> written_by_other_ranks;  // of the files that it has locked
  protocol::MpiProgram program;
  protocol::move::Peak peak_memory;  // it may have risen since the booking
};

// All that is left of a rank that has exited.
struct ExitedRank {
  protocol::RankReport report;
  Bytes output;
  bool is_copy = false;  // the sender keeps the rank too
};

constexpr std::uint64_t encoded_bytes_max = gibibyte;

template <class T>
Result<> write_encoded(Stream& stream, const T& contents) {
  const Bytes bytes = encode(contents);
  FERRY_TRY(stream.write(encode(std::uint64_t{bytes.size()})));
  return stream.write(bytes);
}

template <class T>
Result<T> read_encoded(Stream& stream) {
  Bytes bytes(sizeof(std::uint64_t));
  FERRY_TRY(stream.read(bytes));
  const std::uint64_t size = FERRY_TRY(decode<std::uint64_t>(bytes));
  if (size > encoded_bytes_max) return fail("{} bytes of a rank's state are too many", size);
  bytes.resize(size);
  FERRY_TRY(stream.read(bytes));
  return decode<T>(bytes);
}

// The rank's kept output follows an AgentRankState or an ExitedRank.
inline Result<> write_spools(Stream& stream, const Spools& spools) {
  for (const Spool& spool : spools) FERRY_TRY(spool.write_to(stream));
  return {};
}

inline Result<> read_spools(Stream& stream, Spools& spools) {
  for (Spool& spool : spools) FERRY_TRY(spool.read_from(stream, encoded_bytes_max));
  return {};
}

}  // namespace ferry::agent
