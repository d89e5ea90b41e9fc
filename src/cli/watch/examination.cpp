// Finds out whether the machines that a job has left may be given up.
#include "agent/home/returns_directory.h"
#include "base/json.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "cli/drain/other_jobs.h"
#include "cli/home/outdated_nodes.h"
#include "cli/home/recorded_job.h"
#include "cli/launch/places.h"
#include "cli/moves/dispatch.h"
#include "cli/moves/options.h"
#include "cli/rejoin/role_files.h"
#include "cli/watch/give_up.h"
#include "cli/watch/other_steps.h"
#include "image/local/disks.h"

namespace ferry::cli {
namespace {

using protocol::home::StoreEntry;

class Examiner {
 public:
  Examiner(Contact contact, protocol::JobSpec spec, std::vector<protocol::NodeView> views,
           std::set<NodeId> doubted)
      : contact_(std::move(contact)),
        spec_(std::move(spec)),
        views_(std::move(views)),
        doubted_(std::move(doubted)) {}

  const std::set<NodeId>& with_files() const { return with_files_; }

  // Those that it gives no reason may go.
  Result<std::map<NodeId, std::string>> examine(std::vector<NodeId> nodes) {
    stores_ = FERRY_TRY(agent::home::read_stores(spec_.id));
    if (spec_.agents.launcher == protocol::Launcher::slurm) {
      script_ = FERRY_TRY(ScriptFiles::read(spec_.agents.allocation));
      for (const NodeId node : nodes) {
        if (!is_held(node)) FERRY_TRY(record_if_lost(node));
      }
      std::erase_if(nodes, [this](NodeId node) { return !is_held(node); });
      if (!nodes.empty()) FERRY_TRY(find_other_steps(nodes));
    } else {
      reasons_ =
          find_needs_of_other_jobs(contact_, nodes, Clock::now() + timeouts::status_any, false);
    }
    std::erase_if(nodes,
                  [this](NodeId node) { return reasons_.contains(node) || !needs_look(node); });
    if (!nodes.empty()) FERRY_TRY(look_at_disks(nodes));
    return reasons_;
  }

 private:
  bool is_held(NodeId node) const {
    const protocol::NodeSpec& machine = spec_.nodes[node];
    return machine.allocation.empty() ? script_->roster().first.contains(machine.name)
                                      : script_->roster().find(machine.allocation) != nullptr;
  }

  bool have_ranks_begun_on(NodeId node) const {
    return spec_.nodes[node].former.empty() && std::ranges::count(spec_.first_nodes, node) > 0;
  }

  // Without `ferry sbatch`, the script's spares in its first allocation are known by their places.
  // Outside Slurm, any host of the launch may have the results of an earlier run.
  bool may_have_files(NodeId node) const {
    const protocol::NodeSpec& machine = spec_.nodes[node];
    if (!script_) return machine.former.empty();
    if (!spec_.rejoin_config.borrows ||
        (machine.allocation.empty() && scheduler::allocation_of_ferry_sbatch().empty()))
      return have_ranks_begun_on(node);
    const ScriptFiles::Role role = script_->role(machine.role);
    return role.files.holder == holder_on(spec_, machine) && role.may_have_names;
  }

  bool has_hidden_files(NodeId node) const {
    return !views_[node].report.disk_copy.hidden_files.empty();
  }

  bool shares_disks(NodeId node) const {
    if (has_hidden_files(node)) return false;
    return std::ranges::any_of(spec_.others_after(node), [&](NodeId other) {
      const auto& [report, in_touch] = views_[other];
      return in_touch && report.cordon == protocol::Cordon::open &&
             share_every_disk(report.disks, views_[node].report.disks);
    });
  }

  // A move that was aborted has walked the disks too, and its stores are obsolete.
  DiskCopy copy_of(NodeId node) const {
    const auto has_store = [&](const protocol::home::StoreEntries& stores) {
      return std::ranges::count(stores, spec_.nodes[node].name, &StoreEntry::first_node) > 0;
    };
    const bool counts = has_store(stores_.owed()) || !has_store(stores_.all());
    return have_ranks_begun_on(node) && counts ? views_[node].report.disk_copy : DiskCopy();
  }

  bool has_copy(NodeId node) const {
    return copy_of(node).began != Duration() && !has_hidden_files(node);
  }

  // Only runs reach a member, and none has started there since the carrier took the role.
  bool needs_look(NodeId node) const {
    const bool is_alone = is_carrier() && !spec_.nodes[node].allocation.empty() && has_copy(node);
    return may_have_files(node) && !shares_disks(node) && !is_alone;
  }

  Result<> record_if_lost(NodeId node) const {
    const protocol::NodeSpec& machine = spec_.nodes[node];
    const protocol::borrow::Role role = script_->rules(machine.role);
    if (role.files().holder != holder_on(spec_, machine) || !needs_look(node)) return {};
    return add_to_role_record(
        spec_.agents.allocation,
        role.on_taken(has_copy(node) ? std::optional(spec_.id) : std::nullopt));
  }

  Result<> find_other_steps(const std::vector<NodeId>& nodes) {
    NodeNames names;
    for (const NodeId node : nodes) names.insert(spec_.nodes[node].name);
    const std::string allocation = holder_on(spec_, spec_.nodes[nodes.front()]).allocation;
    const auto in_use = FERRY_TRY(find_nodes_in_use(allocation, names, spec_.agents.step_name));
    const NodeNames needed = places_of_other_jobs(spec_);
    for (const NodeId node : nodes) {
      const protocol::NodeSpec& machine = spec_.nodes[node];
      std::string reason = find_waiting_store(
          spec_.id, [&](const protocol::NodeSpec& holder) { return holder.name == machine.name; },
          Clock::now() + timeouts::status_any);
      if (machine.allocation.empty() && needed.contains(machine.name) && !may_have_files(node))
        reason =
            "it may have local files of an earlier job, which only a job with ranks there takes "
            "along";
      if (in_use.contains(machine.name)) reason = "another step of the allocation runs there";
      if (!reason.empty()) reasons_[node] = reason;
    }
    return {};
  }

  Result<protocol::home::Gather> question_about(const std::vector<NodeId>& nodes) const {
    protocol::home::Gather question{.job = ~spec_.id};  // so that it is about no store
    question.look = {.callers_disks = encode(FERRY_TRY(image::local::describe_disks())),
                     .declared = spec_.declared,
                     .working_directory = spec_.parts.front().working_directory,
                     .log_directory = spec_.agents.log_directory};
    for (const NodeId node : nodes)
      question.look.copies.push_back({spec_.nodes[node].name, copy_of(node)});
    return question;
  }

  // The drain has said that a machine with a copy may lose power, so that one may be off by now. A
  // standing agent may also have exited, and ferry cannot start another.
  bool may_go_unseen(NodeId node, const protocol::home::HolderReport& report) const {
    if (!has_copy(node) || (!script_ && doubted_.contains(node))) return false;
    return report.is_silent || spec_.agents.launcher == protocol::Launcher::none;
  }

  Result<> look_at_disks(const std::vector<NodeId>& nodes) {
    CallSetting setting = FERRY_TRY(
        plan_calls({agent::home::record_of(spec_)}, {}, FERRY_TRY(question_about(nodes))));
    setting.only_asks = true;
    protocol::home::StoreTable none;
    std::set<std::string> names;
    for (const NodeId node : nodes) names.insert(spec_.nodes[node].name);
    const Gathering::Reports reports = FERRY_TRY(gather_from(nodes, setting, none, names));
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const NodeId node = nodes[index];
      const protocol::home::HolderReport& report = reports.at(index);
      if (!report.old_files.empty()) FERRY_TRY(keep_for(node, report.old_files));
      if (!report.has_answered && !may_go_unseen(node, report)) {
        reasons_[node] = fmt::format("ferry cannot see whether its local files are elsewhere: {}",
                                     report.failure.value_or("it does not answer"));
      }
    }
    return {};
  }

  Result<> keep_for(NodeId node, const std::vector<std::string>& files) {
    reasons_[node] = fmt::format("it has the only up-to-date copy of {}", fmt::join(files, ", "));
    with_files_.insert(node);
    const std::string& role = spec_.nodes[node].role;
    if (!script_ || role.empty() || script_->record().files_of(role).has_changed) return {};
    return add_to_role_record(spec_.agents.allocation, RoleRecord::changed(role));
  }

  Contact contact_;
  protocol::JobSpec spec_;
  std::vector<protocol::NodeView> views_;
  std::set<NodeId> doubted_;  // as in GiveUp
  std::set<NodeId> with_files_;
  protocol::home::StoreTable stores_;
  std::optional<ScriptFiles> script_;  // under Slurm
  std::map<NodeId, std::string> reasons_;
};

}  // namespace

Result<> examine_machines(const std::string& job, const std::vector<std::string>& machines) {
  const Instant limit = Clock::now() + timeouts::status_any;
  Contact contact = FERRY_TRY(find_job(job, limit));
  const protocol::JobSpec spec = FERRY_TRY(fetch_spec(contact, limit));
  contact.nodes = spec.nodes;
  std::vector<protocol::NodeView> views = FERRY_TRY(fetch_cluster_view(contact, limit)).nodes;
  std::vector<NodeId> nodes;
  std::set<NodeId> doubted;
  for (std::string_view machine : machines) {
    const bool is_doubted = machine.ends_with(doubt_mark);
    if (is_doubted) machine.remove_suffix(1);
    const std::size_t comma = machine.rfind(',');
    nodes.push_back(FERRY_TRY(find_one_node(contact, std::string(machine.substr(0, comma)))));
    if (is_doubted) doubted.insert(nodes.back());
    Duration& began = views.at(nodes.back()).report.disk_copy.began;
    began = std::max<Duration>(
        began, parse_number<std::int64_t>(machine.substr(comma + 1)).value_or(0) * 1ns);
  }
  Examiner examiner(contact, spec, std::move(views), std::move(doubted));
  auto reasons = examiner.examine(nodes);
  Json findings = Json::object();
  for (const NodeId node : nodes)
    findings[spec.nodes[node].name] = {
        {"reason", reasons ? (*reasons)[node] : reasons.error().message},
        {"has_files", examiner.with_files().contains(node)}};
  return write_all(STDOUT_FILENO, as_bytes("\n" + to_line(findings)));
}

}  // namespace ferry::cli
