// The end of a drain: with its ranks gone, the node gives up every other duty.
#pragma once

#include "agent/moves/bequest.h"
#include "agent/moves/incoming.h"
#include "agent/moves/witness_post.h"

namespace ferry::agent {

class Handover {
 public:
  Handover(Site& site, WitnessPost& witness, const std::map<move::MoveId, Incoming>& incoming)
      : site_(site), witness_(witness), incoming_(incoming), poll_(site.context.loop) {}

  // Goes as far as it can. What it waits for, or nothing once the node may lose power.
  std::string advance(bool unasked);

  void undo();

 private:
  std::string find_duty();
  void bequeath(Rank rank);

  Site& site_;
  WitnessPost& witness_;
  const std::map<move::MoveId, Incoming>& incoming_;
  std::optional<Bequest> bequest_;
  std::uint32_t bequests_ = 0;
  std::shared_ptr<bool> left_tree_;  // once asked to
  net::Timer poll_;
};

}  // namespace ferry::agent
