#include "cli/home/gathering.h"

#include <algorithm>
#include <numeric>

#include "cli/reach.h"
#include "protocol/borrow/roles.h"
#include "protocol/ledger/entries.h"
#include "scheduler/queue.h"

namespace ferry::cli {
namespace {

using namespace protocol::home;

// Bounds this process's children, and what a login server has to take at once.
constexpr std::size_t calls_at_once_max = 64;

}  // namespace

Gathering::Gathering(net::Loop& loop, CallSetting setting, StoreTable& stores,
                     std::vector<NodeId> holders, std::set<std::string> must_answer,
                     std::function<void(Reports)> done)
    : loop_(loop),
      setting_(std::move(setting)),
      stores_(stores),
      holders_(std::move(holders)),
      must_answer_(std::move(must_answer)),
      done_(std::move(done)),
      next_step_(loop) {
  for (const NodeId holder : holders_) reports_.push_back({setting_.spec.nodes.at(holder).name});
  ask_first(holders_);
}

void Gathering::ask_first(const std::vector<NodeId>& nodes) {
  call(nodes, [this, nodes] { ask_holders(nodes, [this] { follow_replacements(); }); });
}

// A job with no launcher may have got machines of which only its nodes know.
void Gathering::follow_replacements() {
  std::vector<protocol::NodeSpec> machines = setting_.spec.nodes;
  for (const HolderReport& report : reports_)
    protocol::ledger::take_later_machines(report.machines, machines);
  std::vector<NodeId> unasked;
  for (NodeId node = 0; node < machines.size(); ++node) {
    if (!protocol::ledger::apply({node, machines[node]}, setting_.spec.nodes)) continue;
    calls_.erase(node);
    const auto holder = std::ranges::find(holders_, node);
    if (holder == holders_.end()) continue;
    reports_[holder - holders_.begin()] = {.holder = machines[node].name, .machines = machines};
    unasked.push_back(node);
  }
  unasked.empty() ? call_first_nodes() : ask_first(unasked);
}

void Gathering::call_first_nodes() {
  std::vector<NodeId> nodes;
  for (const HolderReport& report : reports_)
    std::ranges::copy(first_nodes_of(report), std::back_inserter(nodes));
  if (nodes.empty() || setting_.only_asks) return finish();
  choose_refuges();
  for (const auto& [holder, refuge] : refuges_) nodes.push_back(refuge);
  call(nodes, [this] { ask_holders_in_turn(); });
}

// A holder's own files come first, or those of a node that does not answer might take their names.
void Gathering::ask_holders_in_turn() {
  const auto is_unserved = [this](NodeId node) {
    const FirstNode& first = calls_.at(node).node();
    return first.state != FirstNode::State::serving || setting_.outside.contains(first.name);
  };
  for (std::size_t index = 0; index < holders_.size(); ++index) {
    const HolderReport& report = reports_[index];
    if (awaits_own_files(report.holder) && !refuges_.contains(report.holder) &&
        std::ranges::any_of(first_nodes_of(report), is_unserved))
      early_holders_.insert(holders_[index]);
  }
  ask_holders(holders_, [this] {
    const std::set<NodeId> later = std::exchange(early_holders_, {});
    ask_holders({later.begin(), later.end()}, [this] { finish(); });
  });
}

bool Gathering::awaits_own_files(const std::string& holder) const {
  const std::vector<protocol::NodeSpec>& nodes = setting_.spec.nodes;
  return std::ranges::any_of(stores_.owed(), [&](const StoreEntry& store) {
    const auto home = protocol::find_node_or_successor(nodes, store.first_node);
    const bool is_own = store.first_node == holder || (home && nodes[*home].name == holder);
    return is_own && store.holder != holder && store.was_used &&
           store.stage != StoreStage::arriving && !setting_.question.is_gone(store.holder) &&
           !setting_.question.is_gone(holder) && !setting_.outside.contains(holder);
  });
}

// A holder outside the allocation needs some node inside, even if no heir is left for it.
void Gathering::choose_refuges() {
  std::vector<NodeId> inside;
  for (NodeId node = setting_.spec.node_count(); node-- > 0;) {
    const protocol::NodeSpec& machine = setting_.spec.nodes[node];
    if (!machine.is_vacant() && !setting_.outside.contains(machine.name)) inside.push_back(node);
  }
  std::vector<NodeId> choices = choose_heirs(inside);
  choices.insert(choices.end(), inside.begin(), inside.end());
  std::size_t next = 0;
  for (const HolderReport& report : reports_) {
    if (!choices.empty() && setting_.outside.contains(report.holder) &&
        !first_nodes_of(report).empty() && !refuges_.contains(report.holder))
      refuges_.emplace(report.holder, choices[next++ % choices.size()]);
  }
}

// A holder may have a place of its own, or be outside. The files of a node that has left then go to
// a spare that has no others, which takes that node's place in later jobs. Returns the spares left.
std::vector<NodeId> Gathering::choose_heirs(std::vector<NodeId> spares) {
  const protocol::JobSpec& spec = setting_.spec;
  const auto is_outside = [&](NodeId node) {
    return setting_.outside.contains(spec.nodes[node].name);
  };
  std::erase_if(spares,
                [&](NodeId node) { return !setting_.question.is_heir(spec.nodes[node].name); });
  std::vector<std::string> unfit;
  for (std::size_t index = 0; index < holders_.size(); ++index) {
    const std::vector<NodeId> first_nodes = first_nodes_of(reports_[index]);
    if (first_nodes.empty()) continue;
    const bool is_spare = std::erase(spares, holders_[index]) > 0;
    const bool needs_heir = std::ranges::any_of(first_nodes, is_outside);
    if (needs_heir && !is_spare) unfit.push_back(reports_[index].holder);
    if (!needs_heir && is_spare) spares.push_back(holders_[index]);  // its first node may be silent
  }
  for (const std::string& holder : unfit) {
    if (spares.empty()) break;
    refuges_.emplace(holder, spares.front());
    spares.erase(spares.begin());
  }
  return spares;
}

Gather Gathering::question_for(const HolderReport& report) const {
  Gather gather = setting_.question;
  for (const NodeId node : first_nodes_of(report)) {
    FirstNode& first = gather.first_nodes.emplace_back(calls_.at(node).node());
    first.former = protocol::borrow::as_homes(setting_.spec)[node].former;
    if (setting_.outside.contains(first.name) || setting_.spec.nodes[node].is_vacant())
      first.state = FirstNode::State::gone;
  }
  if (!refuges_.contains(report.holder)) return gather;
  const FirstNode& refuge = calls_.at(refuges_.at(report.holder)).node();
  if (refuge.state == FirstNode::State::serving || setting_.outside.contains(report.holder))
    gather.refuge = refuge;
  return gather;
}

void Gathering::finish() {
  for (std::size_t index = 0; index < holders_.size(); ++index)
    reports_[index].is_silent = calls_.at(holders_[index]).may_be_cut_off();
  give_up_silent_holders(reports_, setting_.question, stores_);
  std::erase_if(must_answer_, [this](const auto& node) { return setting_.question.is_gone(node); });
  done_(without_harmless_trouble(std::move(reports_), stores_, must_answer_));
}

// Those to which the holder still has to bring files.
std::vector<NodeId> Gathering::first_nodes_of(const HolderReport& report) const {
  const std::vector<protocol::NodeSpec> nodes = protocol::borrow::as_homes(setting_.spec);
  std::vector<NodeId> found;
  for (const Outcome& outcome : report.outcomes) {
    const auto node = find_home(nodes, outcome);
    if (!outcome.is_done() && node) found.push_back(*node);
  }
  return found;
}

void Gathering::call(const std::vector<NodeId>& nodes, net::Task then) {
  then_ = std::move(then);
  for (const NodeId node : nodes) {
    if (!calls_.contains(node)) uncalled_.insert(node);
  }
  call_more();
}

void Gathering::call_more() {
  for (; !uncalled_.empty() && awaited_ < calls_at_once_max; ++awaited_) {
    const NodeId node = uncalled_.extract(uncalled_.begin()).value();
    calls_.try_emplace(node, loop_, setting_, node, [this] {
      --awaited_;
      call_more();
    });
  }
  finish_step();
}

void Gathering::ask_holders(const std::vector<NodeId>& nodes, net::Task then) {
  then_ = std::move(then);
  std::map<std::string, StoreEntries> by_holder;
  for (const StoreEntry& entry : stores_.all()) by_holder[entry.holder].push_back(entry);
  for (std::size_t index = 0; index < holders_.size(); ++index) {
    if (std::ranges::count(nodes, holders_[index]) == 0) continue;
    HolderReport& report = reports_[index];
    Gather gather = question_for(report);
    gather.stores = by_holder[report.holder];
    gather.awaits_own_files = awaits_own_files(report.holder);
    if (early_holders_.contains(holders_[index])) {
      std::erase_if(gather.first_nodes,
                    [](const FirstNode& node) { return node.state != FirstNode::State::serving; });
    }
    const bool has_answered = report.failure || !report.outcomes.empty();
    if (has_answered && gather.first_nodes.empty()) continue;
    ++awaited_;
    calls_.at(holders_[index]).ask(gather, [this, &report](NodeCall::Answer answer) {
      report.has_answered |= answer.has_value();
      if (answer) stores_.merge(answer->stores);
      if (answer) report.outcomes = std::move(answer->outcomes);
      if (answer && report.machines.empty()) report.machines = std::move(answer->machines);
      if (answer) report.old_files = std::move(answer->old_files);
      if (!answer) report.failure = answer.error().message;
      --awaited_;
      finish_step();
    });
  }
  finish_step();
}

void Gathering::finish_step() {
  if (awaited_ == 0) next_step_.after(0s, std::exchange(then_, nullptr));
}

Result<Gathering::Reports> gather_from_all(const CallSetting& setting, StoreTable& stores,
                                           const std::set<std::string>& must_answer) {
  std::vector<NodeId> nodes(setting.spec.node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::erase_if(nodes, [&](NodeId node) { return setting.spec.nodes[node].is_vacant(); });
  Gathering::Reports answers = FERRY_TRY(gather_from(nodes, setting, stores, must_answer));
  // Callers find a report by its node. A vacant place has no machine that could owe an answer.
  Gathering::Reports reports(setting.spec.node_count(), {.has_answered = true});
  for (std::size_t i = 0; i < nodes.size(); ++i) reports[nodes[i]] = std::move(answers.at(i));
  return reports;
}

Result<Gathering::Reports> gather_from(const std::vector<NodeId>& nodes, const CallSetting& setting,
                                       StoreTable& stores,
                                       const std::set<std::string>& must_answer) {
  net::Loop loop;
  return await<Gathering::Reports>(loop, [&](auto done) {
    return std::make_shared<Gathering>(loop, setting, stores, nodes, must_answer, done);
  });
}

std::set<std::string> nodes_outside_allocation(const protocol::JobSpec& spec,
                                               const std::set<std::string>& known) {
  if (spec.agents.launcher != protocol::Launcher::slurm) return {};
  const auto allocated = scheduler::ask(scheduler::nodes_of(spec.agents.allocation));
  // An allocation that has ended has no script that could miss the files, and no heir for them.
  if (!allocated) return known.size() < spec.node_count() ? known : std::set<std::string>();
  if (allocated->empty()) return {};
  std::set<std::string> outside;
  for (const protocol::NodeSpec& node : spec.nodes) {
    if (!node.is_vacant() && node.allocation.empty() && !allocated->contains(node.name))
      outside.insert(node.name);
  }
  return outside;
}

}  // namespace ferry::cli
