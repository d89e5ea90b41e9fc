// Channels whose links are all relayed, over a relay that drops packets without a word.
#include "protocol/relay/links.h"

#include <gtest/gtest.h>

#include <random>

namespace ferry::protocol::relay {
namespace {

using channel::Envelope;
using channel::ReceiveTarget;

constexpr std::uint32_t ranks = 4;

struct Member final : channel::Host {
  explicit Member(Rank rank) : routes(rank, ranks, memory), channels(rank, ranks, *this, limits) {}

  bool relays(Rank /*peer*/, std::size_t /*direct_links*/) const override { return true; }
  void call_by_relay(const Dial& dial) override { links.call(dial); }
  void probe_by_relay(Rank peer) override { links.probe(peer); }
  std::size_t write(Rank peer, std::span<const ByteView> pieces) override {
    return links.write(peer, pieces);
  }
  void close_link(Rank peer) override { links.close(peer); }
  void tell_agent(const FromRank& message) override {
    EXPECT_FALSE(std::holds_alternative<Abort>(message) || std::holds_alternative<Dial>(message));
  }
  ReceiveTarget arriving(const Envelope& envelope, std::size_t bytes) override {
    return {std::as_writable_bytes(std::span(received[envelope.peer].emplace_back(bytes, '?')))};
  }
  void offered(const Envelope& envelope, std::size_t bytes, std::uint64_t offer) override {
    channels.accept(envelope.peer, offer, arriving(envelope, bytes));
  }
  void landed(void* /*token*/) override {}
  void sent(std::uint8_t /*lane*/, void* /*context*/) override {}
  bool crowded() const override { return false; }

  // No direct link is allowed, which must not hold up relayed ones.
  static constexpr channel::Limits limits{
      .eager_bytes = 10'000, .chunk_bytes = 10'000, .links = 0, .dials = 0};
  std::pmr::memory_resource& memory = *std::pmr::new_delete_resource();
  std::array<std::deque<std::string>, ranks> given;
  std::array<std::deque<std::string>, ranks> received;
  Routes routes;
  channel::Channels channels;
  Links links{channels, routes, ranks, memory};
  PacketReader reader;
};

class LossyJob {
 public:
  LossyJob(std::uint32_t seed, std::uint32_t lost_percent)
      : chance_(seed), lost_percent_(lost_percent) {
    for (Rank rank = 0; rank < ranks; ++rank) members_.emplace_back(rank);
    wait(1h);
  }

  void act() {
    const Rank rank = chance_() % ranks;
    Member& member = members_[rank];
    const auto action = chance_() % 100;
    if (action < 25) return send(member, (rank + 1 + chance_() % (ranks - 1)) % ranks);
    if (action < 90) return carry(rank, 1 + chance_() % 30'000);
    if (action < 95) return wait(100ms);
    if (action < 96) return member.channels.on_flush();
    resume(member);
  }

  // Far sooner than a link is given up for its silence.
  void expect_all_delivered() {
    const auto is_settled = [](Member& member) { return member.channels.settle(); };
    for (int step = 0; step < 3000 && !std::ranges::all_of(members_, is_settled); ++step) {
      for (Rank turn = 0; turn < 10 * ranks; ++turn) carry(turn % ranks, SIZE_MAX);
      wait(100ms);
      for (Member& member : members_) resume(member);
    }
    ASSERT_TRUE(std::ranges::all_of(members_, is_settled));
    for (Rank pair = 0; pair < ranks * ranks; ++pair) {
      ASSERT_TRUE(members_[pair / ranks].given[pair % ranks] ==
                  members_[pair % ranks].received[pair / ranks]);
    }
  }

 private:
  void send(Member& member, Rank peer) {
    std::string& text =
        member.given[peer].emplace_back(chance_() % (chance_() % 20 == 0 ? 50'000 : 90), 0);
    for (char& each : text) each = static_cast<char>(chance_());
    member.channels.send({.peer = peer}, as_bytes(text), nullptr);
  }

  void carry(Rank from, std::size_t bytes_max) {
    Member& sender = members_[from];
    const std::string bytes(as_text(sender.links.unsent()).substr(0, bytes_max));
    sender.links.sent(bytes.size());
    EXPECT_TRUE(sender.reader.read(as_bytes(bytes), [&](Header header, ByteView payload) {
      header.from = from;
      Member& receiver = members_[header.to];
      if (chance_() % 100 >= lost_percent_ && !receiver.channels.is_flushed())
        receiver.links.on_packet(header, payload);
    }));
  }

  void wait(Duration duration) {
    now_ += duration;
    for (Member& member : members_) {
      member.channels.tick(now_);
      member.links.tick(now_);
    }
  }

  static void resume(Member& member) {
    if (!member.channels.is_flushed()) return;
    member.links.end_all();
    member.reader.restart();
    member.channels.on_resume();
  }

  std::mt19937 chance_;
  const std::uint32_t lost_percent_;
  Instant now_;
  std::deque<Member> members_;
};

TEST(RelayedLinks, DeliverEveryMessageOnceAndInOrderThroughLossesAndFlushes) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    LossyJob job(seed, seed % 4 * 5);
    for (int step = 0; step < 1000; ++step) job.act();
    ASSERT_NO_FATAL_FAILURE(job.expect_all_delivered()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ferry::protocol::relay
