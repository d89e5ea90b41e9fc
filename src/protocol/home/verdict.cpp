#include "protocol/home/verdict.h"

#include <fmt/format.h>

#include "protocol/home/store_life.h"
#include "protocol/report.h"

namespace ferry::protocol::home {
namespace {

std::string describe(const Conflict& conflict, const std::string& node) {
  switch (conflict.kind) {
    case Conflict::Kind::job_beside:
      return fmt::format("{} has another version of {}, so both are kept: the job's is {}", node,
                         conflict.path, conflict.other_path);
    case Conflict::Kind::node_beside:
      return fmt::format("{} had an older version of {}, so both are kept: the older is now {}",
                         node, conflict.path, conflict.other_path);
    case Conflict::Kind::saved:
      return fmt::format(
          "files that were written during the job have been removed or overwritten on {}; in case "
          "they are the job's, they are kept in {}",
          node, conflict.path);
    case Conflict::Kind::renamed:
      return fmt::format(
          "{0} was renamed on {1} while the job changed it, so both are kept: the job's changes "
          "are in {0}, and {2} lacks them",
          conflict.path, node, conflict.other_path);
    case Conflict::Kind::restored:
      return fmt::format(
          "files that were missing on {} are back, such as {}; remove those that were removed on "
          "purpose",
          node, conflict.path);
    case Conflict::Kind::left_in_store:
      return fmt::format(
          "some changes stay in the job's copy, such as {}: {} lacks the room for a spare version, "
          "does not let the user make them, or has changed the same thing. `ferry recover` "
          "tries again until that copy is removed by hand",
          conflict.path, node);
    case Conflict::Kind::disk_fails:
      return fmt::format(
          "{0} may have lost files in {1}: {2}. The job's copy is kept; run `ferry recover` when "
          "that disk works again, or `ferry recover --gone {0}` to give the files their names "
          "where they are",
          node, conflict.path, conflict.other_path);
    case Conflict::Kind::given_back:
      return fmt::format(
          "{0} has its files back, so their duplicates on {1} have given up names such as {2}, and "
          "{1}'s own files have them again; you may remove the duplicates, which end in .ferry-ID",
          node, conflict.other_path, conflict.path);
    case Conflict::Kind::link_is_behind:
      return fmt::format(
          "{} on {} is a link to an earlier version of {}, and lacks what the job has written to "
          "that file since",
          conflict.path, node, conflict.other_path);
    case Conflict::Kind::not_removed:
      break;
  }
  return fmt::format(
      "the job has removed {}, but it has changed on {} or is being written there, and is kept",
      conflict.path, node);
}

void add_conflicts(const Summary& summary, const std::string& node, Verdict& verdict) {
  for (const Conflict& conflict : summary.conflicts)
    verdict.lines.push_back(describe(conflict, node));
  if (summary.conflict_count > summary.conflicts.size()) {
    verdict.lines.push_back(fmt::format("{} more files on {} are kept in that way",
                                        summary.conflict_count - summary.conflicts.size(), node));
  }
}

std::string list_paths(const Summary& summary) {
  std::string text = fmt::to_string(fmt::join(summary.paths, ", "));
  if (summary.path_count > summary.paths.size())
    text += fmt::format(" and {} more", summary.path_count - summary.paths.size());
  return text;
}

std::string first_node_or_any(const std::string& name) {
  return name.empty() ? "the job's other nodes" : name;
}

std::string describe_trouble(const Outcome& outcome, const std::string& holder) {
  if (outcome.kind == Outcome::Kind::lost) {
    return fmt::format("{} has lost files that the ranks of {} had left there: {}", holder,
                       outcome.first_node, outcome.reason);
  }
  if (outcome.kind == Outcome::Kind::missing) {
    return fmt::format(
        "the local files of {0} may be outdated: {1} had the job's copy of them, and {2}. Once its "
        "disk is back, `ferry recover` brings them back; if the copy is lost, say so with `ferry "
        "recover --gone {1}`",
        first_node_or_any(outcome.first_node), holder, outcome.reason);
  }
  if (outcome.kind == Outcome::Kind::in_doubt) {
    return fmt::format(
        "{} has been rebooted, restored or cleaned, and has lost the job's output in {}. `ferry "
        "recover --drop-copies` brings that back; if it was removed on purpose, remove the "
        "directory above {} on {}",
        outcome.first_node, outcome.reason, fmt::join(outcome.copies, " and "), holder);
  }
  if (outcome.first_node.empty())
    return fmt::format("{} has a store that cannot be used: {}", holder, outcome.reason);
  return fmt::format(
      "the local files of {} may be outdated: {}. The job's are on {}, in {}; `ferry recover` "
      "brings them back",
      outcome.first_node, outcome.reason, holder, fmt::join(outcome.copies, " and "));
}

void add_unasked(const std::string& holder, const std::string& reason, Verdict& verdict) {
  verdict.is_complete = false;
  verdict.lines.push_back(fmt::format(
      "{} may hold local files of the job's other nodes: {}. `ferry recover` brings them back",
      holder, reason));
}

// `explained` are the holders of which the verdict has spoken already.
void add_owed(const StoreTable& stores, std::set<std::string> explained, Verdict& verdict) {
  for (const StoreEntry& store : stores.owed()) {
    if (store.stage != StoreStage::settled && explained.insert(store.holder).second)
      add_unasked(store.holder, "it has not said what has become of them", verdict);
  }
}

void add_kept(const StoreTable& stores, Verdict& verdict) {
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> trees;
  for (const StoreEntry& store : stores.open()) {
    if (store.stage == StoreStage::kept)
      trees[{store.first_node, store.holder}].push_back(store.tree());
  }
  for (const auto& [nodes, paths] : trees) {
    verdict.lines.push_back(fmt::format(
        "{0} has its local files back, but may not keep them all, so {1} keeps a copy in {2}. If "
        "{0} "
        "is lost, `ferry recover` with --gone {0} gives them their names on {1}; `ferry recover "
        "--drop-copies` removes the copy",
        nodes.first, nodes.second, fmt::join(paths, " and ")));
  }
}

void add(const Outcome& outcome, std::string holder, Detail detail, Verdict& verdict) {
  const Summary& summary = outcome.summary;
  if (!outcome.is_done()) {
    verdict.is_complete = false;
    return verdict.lines.push_back(describe_trouble(outcome, holder));
  }
  const std::string& home = outcome.successor.empty() ? outcome.first_node : outcome.successor;
  if (outcome.is_deferred) {
    // The job keeps its status, but `ferry recover` has not done its work.
    if (detail == Detail::all) verdict.is_complete = false;
    if (outcome.reason == own_files_are_away) {
      return verdict.lines.push_back(fmt::format(
          "{0} is gone, and {1} {2}, so those of {0} stay in {3}; run `ferry recover` again when "
          "the other nodes answer",
          home, holder, outcome.reason, fmt::join(outcome.copies, " and ")));
    }
    return verdict.lines.push_back(fmt::format(
        "{0} is gone, and another job on {1} uses the names of its local files, so those stay in "
        "{2}; "
        "run `ferry recover` if {0} answers again, or with --gone {0} once that job has ended",
        home, holder, fmt::join(outcome.copies, " and ")));
  }
  const bool is_settled = outcome.kind == Outcome::Kind::settled;
  if (!outcome.refuge.empty()) holder = outcome.refuge;
  if (is_settled) verdict.heirs[outcome.first_node] = holder;
  if (is_settled && summary.has_other_in_place) verdict.contested.insert(outcome.first_node);
  if (is_settled && summary.path_count > 0) {
    verdict.lines.push_back(
        fmt::format("{} is gone, so its local files are now on {}, under their own names: {}", home,
                    holder, list_paths(summary)));
  } else if (!is_settled && !outcome.successor.empty() && summary.path_count > 0) {
    verdict.lines.push_back(fmt::format("{} was replaced, so its local files are now on {}: {}",
                                        outcome.first_node, outcome.successor,
                                        list_paths(summary)));
  } else if (detail == Detail::all && (!summary.unproven_roots.empty() || summary.needs_store)) {
    verdict.is_complete = false;
  } else if (detail == Detail::all && !outcome.keeps_store) {
    verdict.lines.push_back(fmt::format(
        "the local files of {} are up to date on {}: {} written, {} removed", outcome.first_node,
        is_settled ? holder : home, summary.written, summary.removed));
  }
  if (outcome.keeps_store) {
    verdict.lines.push_back(fmt::format(
        "if {0} is only cut off, its local files are outdated; run `ferry recover` when it answers "
        "again, or `ferry recover --gone {0}` to remove the copy that {1} keeps for it",
        home, holder));
  }
  add_conflicts(summary, is_settled ? holder : home, verdict);
  // The files of a node that only stands in for the first one are no copies of the group's.
  if (is_settled || !summary.has_other_in_place) return;
  verdict.leaves_outdated = true;
  verdict.lines.push_back(
      fmt::format("a version that keeps its name on {} is not the job's, and may be outdated; "
                  "choose between them",
                  home));
}

}  // namespace

void give_up_silent_holders(const std::vector<HolderReport>& reports, const Gather& question,
                            StoreTable& stores) {
  StoreEntries lost;
  for (const StoreEntry& store : stores.open()) {
    const auto report = std::ranges::find(reports, store.holder, &HolderReport::holder);
    if (question.is_gone(store.holder) && (report == reports.end() || report->failure))
      lost.push_back(at_stage(store, stage_when_lost(store)));
  }
  stores.merge(lost);
}

std::vector<HolderReport> without_harmless_trouble(std::vector<HolderReport> reports,
                                                   const StoreTable& stores,
                                                   std::set<std::string> must_answer) {
  for (const StoreEntry& store : stores.owed()) must_answer.insert(store.holder);
  std::set<std::string> done;
  for (const StoreEntry& store : stores.all()) {
    if (store.stage >= StoreStage::kept && !store.is_whole_copy()) done.insert(store.tree());
  }
  const auto is_harmless = [&](const Outcome& outcome) {
    return !outcome.is_done() && !outcome.is_needed_again && outcome.copies.size() == 1 &&
           done.contains(outcome.copies.front());
  };
  for (HolderReport& report : reports) {
    if (!must_answer.contains(report.holder)) report.failure.reset();
    std::erase_if(report.outcomes, is_harmless);
  }
  return reports;
}

Verdict judge(const std::vector<HolderReport>& reports, const StoreTable& stores, Detail detail) {
  Verdict verdict;
  std::set<std::string> explained;
  for (const HolderReport& report : reports) {
    for (const Outcome& outcome : report.outcomes) add(outcome, report.holder, detail, verdict);
    if (report.failure) add_unasked(report.holder, *report.failure, verdict);
    if (report.failure || !std::ranges::all_of(report.outcomes, &Outcome::is_done))
      explained.insert(report.holder);
  }
  add_owed(stores, std::move(explained), verdict);
  add_kept(stores, verdict);
  return verdict;
}

std::int32_t exit_status_after(const Verdict& verdict, std::int32_t job_status) {
  return job_status == 0 && !verdict.is_good() ? exit_stopped_by_ferry : job_status;
}

}  // namespace ferry::protocol::home
