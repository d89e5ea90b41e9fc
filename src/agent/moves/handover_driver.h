// Carries out what the node's drain::Handover decides.
#pragma once

#include "agent/moves/bequest.h"
#include "agent/moves/incoming.h"
#include "agent/moves/witness_post.h"
#include "protocol/drain/handover.h"

namespace ferry::agent {

namespace drain = protocol::drain;

class HandoverDriver {
 public:
  HandoverDriver(Site& site, WitnessPost& witness, const std::map<move::MoveId, Incoming>& incoming)
      : site_(site), witness_(witness), incoming_(incoming), poll_(site.context.loop) {}

  std::string advance(bool unasked);
  void undo();

 private:
  drain::Duties sample() const;
  void retire(bool unasked);

  Site& site_;
  WitnessPost& witness_;
  const std::map<move::MoveId, Incoming>& incoming_;
  drain::Handover handover_;
  std::optional<Bequest> exited_rank_sender_;
  net::Timer poll_;
};

}  // namespace ferry::agent
