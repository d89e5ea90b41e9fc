#include "net/name_cache.h"

#include <netdb.h>

#include <array>

#include "base/timeouts/network.h"

namespace ferry::net {
namespace {

constexpr std::size_t lookups_max = 64;

}  // namespace

Result<std::string> look_up_now(const std::string& host) {
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  int error = getaddrinfo(host.c_str(), nullptr, &wanted, &first);
  if (error != 0) return fail("cannot resolve {}: {}", host, gai_strerror(error));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> found(first, freeaddrinfo);
  const addrinfo* chosen = first;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = first;
  std::array<char, NI_MAXHOST> ip{};
  error = getnameinfo(chosen->ai_addr, chosen->ai_addrlen, ip.data(), ip.size(), nullptr, 0,
                      NI_NUMERICHOST);
  if (error != 0) return fail("cannot resolve {}: {}", host, gai_strerror(error));
  return ip.data();
}

struct NameCache::Question {
  Question(Loop& loop, OnFound on_found) : timer(loop), done(std::move(on_found)) {}

  void answer_at(Instant instant, const Result<std::string>& ip) {
    if (done) timer.at(instant, [this, ip] { std::exchange(done, nullptr)(ip); });
  }

  Timer timer;
  OnFound done;
  std::string known_ip;
};

Pending NameCache::find(const Address& address, OnFound done) {
  Name& name = names_[address.host];
  if (!name.asked_at) {
    name.asked_at = Clock::now();
    queued_.push_back(address.host);
    start_lookups();
  }
  auto question = std::make_shared<Question>(loop_, std::move(done));
  question->known_ip = name.ip.empty() ? address.ip_at_launch : name.ip;
  if (!question->known_ip.empty()) {
    question->answer_at(*name.asked_at + (name.was_slow ? 0s : timeouts::prompt_name_lookup),
                        question->known_ip);
  }
  std::erase_if(name.questions, [](const auto& earlier) { return earlier.expired(); });
  name.questions.push_back(question);
  return question;
}

Pending NameCache::await_late_answer(const std::string& host, OnFound done) {
  Name& name = names_[host];
  if (!name.asked_at) return nullptr;
  auto question = std::make_shared<Question>(loop_, std::move(done));
  name.questions.push_back(question);
  return question;
}

void NameCache::start_lookups() {
  for (; !queued_.empty() && lookups_.size() < lookups_max; queued_.pop_front()) {
    const std::string& host = queued_.front();
    Worker& worker = lookups_.try_emplace(host, loop_).first->second;
    worker.run([host] { return look_up_now(host); },
               [this, host](const Result<std::string>& answer) { take_answer(host, answer); });
  }
}

void NameCache::take_answer(const std::string& host, const Result<std::string>& answer) {
  Name& name = names_.at(host);
  const Instant now = Clock::now();
  name.was_slow = now - *std::exchange(name.asked_at, std::nullopt) > timeouts::prompt_name_lookup;
  if (answer) name.ip = *answer;
  for (const auto& waiting : std::exchange(name.questions, {})) {
    const auto question = waiting.lock();
    if (!question) continue;
    question->answer_at(now, answer || question->known_ip.empty() ? answer : question->known_ip);
  }
  lookups_.erase(host);
  start_lookups();
}

}  // namespace ferry::net
