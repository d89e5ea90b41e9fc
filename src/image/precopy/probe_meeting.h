// Has a host's pre-copies stop their ranks for the pin probe at the same time. Ranks that exchange
// messages all wait for one that is stopped, so probes in turn would cost the job their sum.
#pragma once

namespace ferry::image {

// The others wait for this pre-copy from its making until join() or its end.
class ProbeMeeting {
 public:
  ProbeMeeting();
  ProbeMeeting(const ProbeMeeting&) = delete;
  ProbeMeeting& operator=(const ProbeMeeting&) = delete;
  ~ProbeMeeting() { leave(); }

  // Returns once no other is awaited, or none has come for a while.
  void join();
  void leave();

 private:
  bool is_awaited_ = true;
};

}  // namespace ferry::image
