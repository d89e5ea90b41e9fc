#include "protocol/borrow/role_record.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"

namespace ferry::protocol::borrow {
namespace {

using State = RoleFiles::State;

JobId parse_run(std::string_view word) {
  return parse_number<JobId>(word, 16).value_or(0);
}

}  // namespace

// A line without its end is one that a full disk has cut off.
RoleRecord::RoleRecord(std::string_view log) {
  for (const std::string_view line : split(log, "\n")) {
    if (line.ends_with(';')) apply(line.substr(0, line.size() - 1));
  }
}

void RoleRecord::apply(std::string_view line) {
  const std::vector<std::string_view> words = split(line, " ");
  if (line == "start") *this = RoleRecord();
  if (words.size() < 2) return;
  if (words[0] == "run") {
    runs_[parse_run(words[1])] = {departures_.size(), ends_.size()};
  } else if (words[0] == "ended") {
    ends_.push_back(parse_run(words[1]));
  } else if (words[0] == "option") {
    options_.emplace(line.substr(words[0].size() + 1));
  } else if (words[0] == "unfit") {
    unfit_.emplace(words[1]);
  } else {
    apply_to_role(words);
  }
}

void RoleRecord::apply_to_role(std::span<const std::string_view> words) {
  const std::string_view kind = words[0];
  const std::string role(words[1]);
  RoleFiles& files = roles_[role];
  if (kind == "changed") {
    files.has_changed = true;
  } else if (kind == "anew") {
    files = {};
  } else if (kind == "lost") {
    files.state = State::lost;
    files.why_lost = fmt::to_string(fmt::join(words.subspan(2), " "));
  } else if (words.size() >= 3 && kind == "left") {
    unfit_.clear();
    departures_.push_back({role, std::string(words[2])});
    if (files.state == State::lost) return;
    files = {words.size() > 3 ? State::in_stores : State::none};
    for (const std::string_view run : words.subspan(3)) files.runs.insert(parse_run(run));
  } else if (words.size() == 4 && files.state != State::lost) {
    const Holder holder{std::string(words[2]), std::string(words[3])};
    if (kind == "named") files = {State::named, holder};
    if (kind == "next" && files.state != State::named) files.holder = holder;
  }
}

RoleFiles RoleRecord::files_of(const std::string& role) const {
  return roles_.contains(role) ? roles_.at(role) : RoleFiles();
}

bool RoleRecord::has_moves(const std::string& first) const {
  return std::ranges::any_of(
      roles_, [&](const auto& role) { return role.second.holder.allocation != first; });
}

std::optional<std::string> RoleRecord::role_that_left(const std::string& machine, JobId run) const {
  const auto later = std::span(departures_).subspan(beginning_of(run).departures);
  const auto first = std::ranges::find(later, machine, &Departure::machine);
  return first != later.end() ? std::optional(first->role) : std::nullopt;
}

bool RoleRecord::has_other_ended(JobId run) const {
  return std::ranges::any_of(std::span(ends_).subspan(beginning_of(run).ends),
                             [run](JobId other) { return other != run; });
}

std::string RoleRecord::last_role_of(const std::string& machine) const {
  const auto last =
      std::ranges::find(departures_.rbegin(), departures_.rend(), machine, &Departure::machine);
  return last != departures_.rend() ? last->role : "";
}

std::string RoleRecord::start() {
  return "start;\n";
}

std::string RoleRecord::run(JobId job) {
  return fmt::format("run {:x};\n", job);
}

std::string RoleRecord::ended(JobId job) {
  return fmt::format("ended {:x};\n", job);
}

std::string RoleRecord::option(const std::string& word) {
  return word.find('\n') == word.npos ? fmt::format("option {};\n", word) : "";
}

std::string RoleRecord::unfit(const std::string& machine) {
  return fmt::format("unfit {};\n", machine);
}

std::string RoleRecord::named(const std::string& role, const Holder& holder) {
  return fmt::format("named {} {} {};\n", role, holder.allocation, holder.machine);
}

std::string RoleRecord::anew(const std::string& role) {
  return fmt::format("anew {};\n", role);
}

std::string RoleRecord::changed(const std::string& role) {
  return fmt::format("changed {};\n", role);
}

std::string RoleRecord::left(const std::string& role, const std::string& machine,
                             const std::set<JobId>& runs) {
  return fmt::format("left {} {} {:x};\n", role, machine, fmt::join(runs, " "));
}

std::string RoleRecord::next(const std::string& role, const Holder& holder) {
  return fmt::format("next {} {} {};\n", role, holder.allocation, holder.machine);
}

std::string RoleRecord::lost(const std::string& role, const std::string& reason) {
  return fmt::format("lost {} {};\n", role, fmt::join(split(reason, "\n"), " "));
}

}  // namespace ferry::protocol::borrow
