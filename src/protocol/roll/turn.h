// One run of the roll's command, for one drained node. The job knows of it before it starts, and
// learns how it has ended.
//
// A turn has a process of its own, so the loss of `ferry roll` neither cuts the command short nor
// loses its exit status.
#pragma once

#include <utility>

#include "protocol/roll/view.h"

namespace ferry::protocol::roll {

class Turn {
 public:
  struct RunCommand {};  // at most once; answer with on_command_ended()
  using Action = std::variant<Write, RunCommand>;

  // The exit status of ssh when it loses its host.
  static constexpr std::uint8_t status_of_cut_off = 255;

  Turn(ledger::Term term, NodeId node, bool runs_on_node);

  void on_view(const View& view);
  void pulse();  // in place of a view, while the command runs
  // No status if a signal has ended the command, as one does when its host shuts down.
  void on_command_ended(std::optional<std::uint8_t> exit_status);

  std::vector<Action> take_actions() { return std::exchange(actions_, {}); }
  Duration pause() const;  // until the next view or pulse
  bool runs_command() const { return stage_ == Stage::running; }
  bool is_over() const { return stage_ == Stage::over; }

 private:
  enum class Stage : std::uint8_t { unannounced, announcing, running, reporting, over };

  void announce(const View& view);
  void report(ledger::RollStep::Phase phase);
  bool confirm(const View& view);

  Stage stage_ = Stage::unannounced;  // only advances
  ledger::RollStep step_;             // each change supersedes it
  int confirmations_ = 0;             // views in a row that have had step_
  std::vector<Action> actions_;
};

}  // namespace ferry::protocol::roll
