// The decoder of every control message, between agents, commands, ranks and keepers.
#include "protocol/move/messages.h"

#include "fuzz/input.h"
#include "image/keeper/orders.h"
#include "net/handshake.h"
#include "protocol/directory/messages.h"
#include "protocol/fence/messages.h"
#include "protocol/health/messages.h"
#include "protocol/launch_messages.h"
#include "protocol/move/orders.h"
#include "protocol/output/messages.h"
#include "protocol/status_messages.h"
#include "protocol/transfer/messages.h"

void ferry::fuzz::run(Input& input) {
  using namespace protocol;
  try_to_decode_one_of<net::Introduction, LaunchRequest, LaunchReply, tree::Message,
                       output::Message, directory::Message, move::Message, transfer::Message,
                       fence::Message, health::Message, StatusReply, HistoryReply, StopRequest,
                       HistoryReply, StopRequest, health::Message, move::Order, move::Answer,
                       FromRank, ToRank, image::keeper::Orders, image::keeper::Request,
                       image::keeper::Report>(input);
}
