#include "rank/provider/remote_memory.h"

#include "rank/provider/info.h"
#include "rank/provider/registry.h"

namespace ferry::rank::provider {
namespace {

using Kind = RemoteMemory::Question::Kind;

constexpr std::uint64_t question_tag = untagged_bit | 1;
constexpr std::uint64_t written_bit = std::uint64_t{1} << 40;  // with the tag of the write's answer
constexpr std::uint64_t first_answer_tag = untagged_bit | 2;

// The rank's own threads may be using the processor's atomics on the same word.
template <class Word>
std::uint64_t apply(const RemoteMemory::Question& question, std::byte* place) {
  const std::atomic_ref word(*reinterpret_cast<Word*>(place));
  const auto operand = static_cast<Word>(question.operand);
  if (question.kind == Kind::add) return word.fetch_add(operand);
  if (question.kind == Kind::swap) return word.exchange(operand);
  auto seen = static_cast<Word>(question.expected);
  word.compare_exchange_strong(seen, operand);
  return seen;
}

}  // namespace

RemoteMemory::~RemoteMemory() {
  endpoint_.cancel_receive(Lane::tagged, this);
}

bool RemoteMemory::ask(Rank peer, Question question, ByteView written, MutableByteView answer,
                       void* context) {
  question.answer_bytes = answer.size();
  question.answer_tag = first_answer_tag + questions_asked_++;
  const ByteView text = std::as_bytes(std::span(&question, 1));
  if (!endpoint_.try_inject(Lane::tagged, {peer, question_tag}, text)) return false;
  endpoint_.receive(Lane::tagged, {peer, question.answer_tag}, answer, context);
  if (question.kind == Kind::write) {
    endpoint_.send(Lane::tagged, {peer, question.answer_tag | written_bit}, written, nullptr);
  }
  return true;
}

bool RemoteMemory::is_answer(const Label& label) {
  return label.tag >= first_answer_tag;
}

void RemoteMemory::serve(const Completion& completion) {
  const Label answer{completion.label.peer, question_.answer_tag};
  const MutableByteView place = registered_memory(question_.key, question_.offset, question_.bytes);
  if (question_.kind == Kind::write && completion.label.tag == question_tag) {
    return endpoint_.receive(Lane::tagged, {answer.peer, answer.tag | written_bit}, place, this);
  }
  if (question_.kind == Kind::read || question_.kind == Kind::write) {
    endpoint_.send(Lane::tagged, answer, place.first(question_.answer_bytes), nullptr);
  } else {
    const std::uint64_t old = place.size() == sizeof(std::uint32_t)
                                  ? apply<std::uint32_t>(question_, place.data())
                                  : apply<std::uint64_t>(question_, place.data());
    endpoint_.inject(Lane::tagged, answer,
                     std::as_bytes(std::span(&old, 1)).first(question_.answer_bytes));
  }
  await_question();
}

void RemoteMemory::await_question() {
  endpoint_.receive(Lane::tagged, {.tag = question_tag},
                    std::as_writable_bytes(std::span(&question_, 1)), this);
}

}  // namespace ferry::rank::provider
