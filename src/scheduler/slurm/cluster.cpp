#include "scheduler/cluster.h"

#include <strings.h>

#include <algorithm>

#include "base/hostlist.h"
#include "base/text.h"
#include "scheduler/munge.h"
#include "scheduler/slurm/commands.h"
#include "scheduler/step_signals.h"

namespace ferry::scheduler {
namespace {

bool has_any(std::span<const std::string_view> words, std::initializer_list<const char*> names) {
  return std::ranges::any_of(words, [&](std::string_view word) {
    return std::ranges::any_of(
        names, [&](const char* name) { return strcasecmp(std::string(word).c_str(), name) == 0; });
  });
}

template <class T, class Parse>
Question<ByNode<T>> field_of(std::span<const std::string> nodes, std::string_view field,
                             Parse parse) {
  const auto sinfo = slurm::command({"sinfo", "--all", "--noheader", "--Node",
                                     "--nodes=" + compress_hostlist(nodes),
                                     fmt::format("--Format=NodeList:0 ,{}:0", field)});
  return read_as<ByNode<T>>(sinfo, [parse](std::string_view output) {
    ByNode<T> fields;
    for (const std::string_view line : split(output, "\n")) {
      const std::vector<std::string_view> words = split(line, " ");
      if (words.size() == 2) fields.emplace(words[0], parse(words[1]));
    }
    return fields;
  });
}

Settings parse_settings(std::string_view text) {
  const auto kill_wait = parse_number<std::uint16_t>(slurm::setting_in(text, "KillWait"));
  return {has_any(split(text, " ,\n"), {"OverMemoryKill"}), munge_socket_in(text),
          std::chrono::seconds(kill_wait.value_or(0)),
          signals_every_process(slurm::setting_in(text, "ProctrackType"), read_cgroup_settings())};
}

}  // namespace

// A base state and its flags, as in "idle+reserved". The one word of sinfo's "%T" shows only one of
// them.
NodeState parse_state(std::string_view text) {
  const std::vector<std::string_view> words = split(text, "+");
  const bool is_held_back = has_any(
      words, {"drain", "fail", "maintenance", "not_responding", "invalid_reg", "reboot_requested",
              "reboot_issued", "power_down", "powering_down", "powering_up"});
  return {.in_service = has_any(words, {"idle", "allocated", "mixed"}) && !is_held_back,
          .is_down = has_any(words, {"down"}),
          .is_draining = has_any(words, {"drain"}),
          .is_failing = has_any(words, {"fail"}),
          .awaits_reboot = has_any(words, {"reboot_requested"}),
          .is_silent = has_any(words, {"not_responding", "unknown"}) && !has_any(words, {"down"}),
          .text = std::string(text)};
}

Question<ByNode<NodeState>> states_of(std::span<const std::string> nodes) {
  return field_of<NodeState>(nodes, "StateComplete", parse_state);
}

Question<StepSettings> step_settings() {
  return read_as<StepSettings>(
      slurm::command({"scontrol", "show", "config"}), [](std::string_view text) {
        const std::string_view tracking = slurm::setting_in(text, "ProctrackType");
        return StepSettings{
            .kills_on_bad_exit = parse_number<int>(slurm::setting_in(text, "KillOnBadExit")) > 0,
            .kills_leftovers = tracking == "proctrack/cgroup" || tracking == "proctrack/pgid",
            .kill_wait = parse_settings(text).kill_wait};
      });
}

Question<ByNode<std::string>> addresses_of(std::span<const std::string> nodes) {
  return field_of<std::string>(nodes, "NodeAddr", std::identity());
}

// A site may count a core as one CPU, however many threads it has.
Question<ByNode<std::uint32_t>> cpus_of_each_core(std::span<const std::string> nodes) {
  return field_of<std::uint32_t>(nodes, "CPUs:0/,Sockets:0/,Cores", [](std::string_view text) {
    const std::vector<std::string_view> words = split(text, "/");
    const auto count = [&](std::size_t index) {
      return std::max(parse_number<std::uint32_t>(words[index]).value_or(1), 1U);
    };
    return words.size() == 3 ? count(0) / count(1) / count(2) : 1;
  });
}

Question<Duration> time_of_ended_jobs_in_queue() {
  return read_as<Duration>(
      slurm::command({"scontrol", "show", "config"}), [](std::string_view text) {
        return std::chrono::seconds(
            parse_number<int>(slurm::setting_in(text, "MinJobAge")).value_or(1));
      });
}

Question<Settings> settings() {
  return read_as<Settings>(slurm::command({"scontrol", "show", "config"}), parse_settings);
}

}  // namespace ferry::scheduler
