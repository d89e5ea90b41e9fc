// Carries out what the node's drain::Handover decides.
#pragma once

#include "agent/moves/destination/incoming_transfer.h"
#include "agent/moves/exited_rank.h"
#include "agent/moves/mount_sync.h"
#include "agent/moves/witness_post.h"
#include "protocol/drain/handover.h"

namespace ferry::agent {

namespace drain = protocol::drain;

class HandoverDriver {
 public:
  HandoverDriver(MoveContext& move_context, WitnessPost& witness, Seals& seals,
                 const std::map<move::MoveId, IncomingTransfer>& incoming)
      : move_context_(move_context),
        witness_(witness),
        incoming_(incoming),
        exited_files_(move_context),
        mounts_(move_context, seals),
        poll_(move_context.context.loop) {}

  // What it waits for, or an empty text once the node may lose power.
  Result<std::string> advance(bool unasked, const AcceptedLosses& accepted);
  // Whether the job's files needed the node at the last advance().
  bool holds_files() const { return holds_files_; }
  void undo();

 private:
  drain::Duties sample() const;
  void retire(bool unasked);

  MoveContext& move_context_;
  WitnessPost& witness_;
  const std::map<move::MoveId, IncomingTransfer>& incoming_;
  drain::Handover handover_;
  ExitedFiles exited_files_;
  MountSync mounts_;
  bool holds_files_ = false;
  std::optional<ExitedRankSender> exited_rank_sender_;
  net::Timer poll_;
};

}  // namespace ferry::agent
