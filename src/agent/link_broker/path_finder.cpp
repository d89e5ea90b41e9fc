#include "agent/link_broker/path_finder.h"

#include <fmt/format.h>

#include "agent/link_broker/path_trial.h"
#include "base/log.h"
#include "base/timeouts/network.h"

namespace ferry::agent {
namespace {

using protocol::history::Note;

bool has_path(const net::Paths& paths, const net::Path& wanted) {
  return std::ranges::count(paths, wanted.ip, &net::Path::ip) > 0;
}

std::string describe(const net::Paths& paths) {
  std::vector<std::string_view> names;
  for (const net::Path& path : paths)
    names.push_back(path.interface.empty() ? std::string_view("its listed address")
                                           : path.interface);
  return fmt::format("{}", fmt::join(names, " and "));
}

}  // namespace

net::Pending PathFinder::find(NodeId node, Use use) {
  Peer& peer = refresh(node, false);
  return serve(peer, peer.working.empty(), std::move(use));
}

net::Pending PathFinder::find_for_link(NodeId node, UseForLink use) {
  Peer& peer = peers_[node];
  const bool has_none = !link_path(node);
  if (has_none) peer.survey_due = {};
  // A link that works stays where it is, so it waits for a search for networks that have failed.
  const bool may_gain = Clock::now() >= peer.survey_due && !peer.trials;
  refresh(node, false);
  peer.is_searching |= may_gain && peer.trials &&
                       (peer.working.size() < peer.most_paths || !chosen(peer).front().is_wanted);
  return serve(peer, peer.trials && (has_none || peer.working.empty() || peer.is_searching),
               [this, node, use = std::move(use)](const net::Paths&) { use(link_path(node)); });
}

net::Pending PathFinder::find_for_state(NodeId node, Use use) {
  if (Clock::now() < state_on_listed_until_) return use({net::Path{}}), nullptr;
  Peer& peer = refresh(node, true);
  return serve(peer, peer.trials != nullptr, std::move(use));
}

void PathFinder::try_link_path(NodeId node, std::function<void(bool)> done) {
  const std::string ip = chosen(peers_[node]).front().ip;
  peers_[node].link_path_trial = judge_path(context_, node, ip, [=, this](PathVerdict verdict) {
    if (verdict == PathVerdict::has_failed) avoid(node, ip);
    done(verdict != PathVerdict::nothing_carries);
  });
}

void PathFinder::leave_link_path(NodeId node) {
  avoid(node, chosen(peers_[node]).front().ip);
}

// The user has named the listed address, and an agent behind NAT has no other.
void PathFinder::on_relayed(NodeId node, const LinkPath& path) {
  if (!path.ip.empty()) return avoid(node, path.ip);
  if (std::exchange(peers_[node].is_translated, true)) return;
  log_warning("paths: NAT or a relay lies between this node and the listed address of {}",
              context_.spec.nodes[node].name);
}

void PathFinder::keep_state_on_listed_address() {
  state_on_listed_until_ = Clock::now() + timeouts::copy_path_avoided;
}

// Until it passes the trial of a later survey. One that is under way would only connect, so it
// ends.
void PathFinder::avoid(NodeId node, const std::string& ip) {
  net::Paths working = peers_[node].working;
  const auto is_that = [&](const net::Path& path) { return path.ip == ip; };
  if (!ip.empty() && std::erase_if(working, is_that) > 0) conclude(node, std::move(working));
}

std::optional<LinkPath> PathFinder::link_path(NodeId node) const {
  const Peer& peer = peers_.at(node);
  const net::Path path = chosen(peer).front();
  const bool needs_named = context_.on_tunnel && !context_.spec.interfaces.empty() &&
                           !context_.spec.share_a_host(context_.self, node);
  if (needs_named && (!path.is_wanted || path.interface.empty())) return std::nullopt;
  return LinkPath{path.ip, !path.ip.empty() && !context_.on_tunnel,
                  path.ip.empty() && peer.is_translated};
}

bool PathFinder::still_works(NodeId node, const net::Path& path) {
  return path.ip.empty() || has_path(refresh(node, false).working, path);
}

net::Interfaces PathFinder::tell_interfaces(NodeId asker) {
  if (asker < context_.spec.node_count() && !peers_.contains(asker)) refresh(asker, false);
  return keeps_to_listed_address() ? net::Interfaces() : net::list_interfaces();
}

void PathFinder::forget(NodeId node) {
  const auto known = peers_.find(node);
  if (known == peers_.end()) return;
  Peer& peer = known->second;
  peer = {.waiting = std::move(peer.waiting), .link_path_trial = std::move(peer.link_path_trial)};
  conclude(node, {});
}

protocol::NetworkUse PathFinder::networks_in_use() const {
  std::set<std::string> messages;
  std::set<std::string> state;
  for (const auto& [node, peer] : peers_) {
    const net::Paths paths = chosen(peer);
    messages.insert(paths.front().interface);
    for (const net::Path& path : paths) state.insert(path.interface);
  }
  messages.erase("");
  state.erase("");
  return {{messages.begin(), messages.end()}, {state.begin(), state.end()}};
}

const net::Interfaces& PathFinder::own_interfaces() {
  if (Clock::now() >= own_expire_) {
    own_ = net::list_interfaces();
    own_expire_ = Clock::now() + timeouts::path_check_interval;
  }
  return own_;
}

// Starts a survey or a check, if one is due.
PathFinder::Peer& PathFinder::refresh(NodeId node, bool must_check) {
  Peer& peer = peers_[node];
  if (peer.trials) return peer;
  const Instant now = Clock::now();
  if (context_.spec.share_a_host(context_.self, node)) {
    peer.working = {net::Path{}};
  } else if (peer.working.empty() || now >= peer.survey_due) {
    survey(node, peer);
  } else if (peer.working.size() > 1 && (must_check || now >= peer.check_due)) {
    peer.trials = check_paths(context_, node, peer.working,
                              std::bind_front(&PathFinder::conclude, this, node));
  }
  return peer;
}

void PathFinder::survey(NodeId node, Peer& peer) {
  peer.survey_due = Clock::now() + timeouts::path_survey_interval;
  if (keeps_to_listed_address()) return update(node, peer, {net::Path{}});
  const net::Interfaces& own = own_interfaces();
  if (own.size() <= 1 && context_.spec.interfaces.empty())
    return update(node, peer, {{.interface = own.empty() ? "" : own.front().name}});
  peer.trials = survey_paths(context_, node, own, peer.working,
                             std::bind_front(&PathFinder::conclude, this, node));
}

net::Pending PathFinder::serve(Peer& peer, bool must_wait, Use use) const {
  if (!must_wait) return use(chosen(peer)), nullptr;
  const auto waiting = std::make_shared<Use>(std::move(use));
  std::erase_if(peer.waiting, [](const std::weak_ptr<Use>& each) { return each.expired(); });
  peer.waiting.push_back(waiting);
  return waiting;
}

void PathFinder::conclude(NodeId node, net::Paths working) {
  Peer& peer = peers_.at(node);
  peer.trials.reset();
  peer.is_searching = false;
  peer.check_due = Clock::now() + timeouts::path_check_interval;
  if (!working.empty()) update(node, peer, std::move(working));
  for (const std::weak_ptr<Use>& each : std::exchange(peer.waiting, {})) {
    if (const auto use = each.lock()) (*use)(chosen(peer));
  }
}

void PathFinder::update(NodeId node, Peer& peer, net::Paths working) {
  const std::string& name = context_.spec.nodes[node].name;
  net::Paths lost = peer.working.empty() ? net::Paths() : chosen(peer);
  peer.most_paths = std::max(peer.most_paths, working.size());
  if (working == std::exchange(peer.working, working)) return;
  std::erase_if(lost, [&](const net::Path& path) { return has_path(working, path); });
  const net::Paths paths = chosen(peer);
  if (working.size() > 1) log_info("paths: {} is reached by {}", name, describe(paths));
  if (lost.empty() && paths.front().is_wanted) return;
  const std::string text =
      fmt::format("{} by {}, and uses {}; check that network", name,
                  lost.empty() ? "any network of --interface" : describe(lost),
                  link_path(node) ? describe(paths) : "no way outside the tunnel for messages");
  log_warning("paths: cannot connect to {}", text);
  // When a network fails, it fails towards every node.
  if (Clock::now() < next_note_) return;
  next_note_ = Clock::now() + timeouts::connection_warning_interval;
  record_({Note::Kind::cut, text, true});
}

net::Paths PathFinder::chosen(const Peer& peer) const {
  if (peer.working.empty()) return {net::Path{}};
  return net::choose_paths(peer.working, context_.spec.interfaces);
}

}  // namespace ferry::agent
