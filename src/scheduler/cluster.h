// What the scheduler says of its nodes and of its own settings.
#pragma once

#include <map>
#include <span>

#include "scheduler/question.h"

namespace ferry::scheduler {

struct NodeState {
  bool in_service = false;     // jobs may start there, now or when their turn comes
  bool is_down = false;        // the scheduler has given it up, and taken it out of its allocations
  bool is_draining = false;    // it is to get no further job
  bool is_failing = false;     // it is expected to fail soon
  bool awaits_reboot = false;  // the scheduler reboots it once no allocation has it
  bool is_silent = false;  // it has yet to answer, as after the controller's start, and is not down
  std::string text;        // only for people
};

// A node that the scheduler does not know is left out of the answer.
template <class T>
using ByNode = std::map<std::string, T>;
Question<ByNode<NodeState>> states_of(std::span<const std::string> nodes);
Question<ByNode<std::string>> addresses_of(std::span<const std::string> nodes);
Question<ByNode<std::uint32_t>> cpus_of_each_core(std::span<const std::string> nodes);

NodeState parse_state(std::string_view text);

// The defaults are the cautious choice for when the scheduler does not answer.
struct Settings {
  bool polls_memory = true;  // it kills a job whose resident sizes add up to more than its limit
  std::optional<std::string> munge_socket = "";  // see munge.h
  Duration kill_wait{};                          // between its SIGTERM and its SIGKILL
  bool signals_every_process = false;            // see step_signals.h
};
Question<Settings> settings();

// Zero if they stay for ever.
Question<Duration> time_of_ended_jobs_in_queue();

// How srun ends a step, unless its line says otherwise.
struct StepSettings {
  bool kills_on_bad_exit = false;
  bool kills_leftovers = false;  // a task's other processes, as it ends
  Duration kill_wait{};
};
Question<StepSettings> step_settings();

}  // namespace ferry::scheduler
