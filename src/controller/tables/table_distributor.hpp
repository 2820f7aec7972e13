#pragma once

#include <deque>
#include <functional>
#include <set>

#include "controller/commands/endorser.hpp"
#include "controller/tracking/event_registry.hpp"
#include "controller/types/controller_view.hpp"
#include "scheme/protocol/table_server.hpp"

namespace ras {

using FragmentSigner = std::function<void(std::span<TableFragment>)>;

struct VersionPushed {
  Version version = default_version;
  TimePoint activation_time{};
  TimePoint snapshot_time{};
  std::uint64_t settings_revision = 0;
};

/// Serves the committed tables to the field. Every controller answers requests. The leader also
/// pushes each version, and a new leader pushes the newest again: its predecessor may have died
/// halfway.
class TableDistributor {
 public:
  using Context = ContextOf<uses::State, uses::Consensus, uses::Output>;

  /// unicast_rate_mbit_s is absent on a network with multicast.
  TableDistributor(const Context& context, const EventRegistry& registry, const FieldHealth& health,
                   Endorser& endorser, FragmentSigner sign_fragments,
                   std::optional<double> unicast_rate_mbit_s)
      : context_(context),
        registry_(registry),
        health_(health),
        endorser_(endorser),
        sign_fragments_(std::move(sign_fragments)),
        unicast_rate_mbit_s_(unicast_rate_mbit_s) {}

  /// Call when the table's entry is durable.
  void endorse_table(const TableImage& image, TimePoint now);
  /// Takes up newly committed tables, and sends the fragments that are due. Returns the version
  /// whose first fragment it has just sent.
  std::optional<VersionPushed> advance(TimePoint now);
  bool is_busy() const { return !queue_.empty(); }
  void answer_request(NodeId requester, const TableRequest& request, TimePoint now);
  /// A node fetches the local default that a version names. While versions are overdue, the leader
  /// instead sends the first fragment to a node whose held_default is older.
  void offer_default_table(NodeId node, const TableId& held_default, TimePoint now) const;
  /// Makes the next advance sign every served table again, after a change of keys.
  void discard_signatures() { served_.clear(); }

 private:
  void update_served_tables(TimePoint now);
  /// A follower assumes that the leader started the push when the table was committed.
  bool is_push_in_progress(TimePoint now) const;
  /// Returns false while the table lacks a majority's signatures.
  bool serve_table(const TableImage& image, TimePoint now);
  std::vector<TableFragment>& get_unserved_fragments(const TableImage& image);
  void start_push(const StoredTable& table, TimePoint now);

  Context context_;
  const EventRegistry& registry_;
  const FieldHealth& health_;
  Endorser& endorser_;
  FragmentSigner sign_fragments_;
  std::optional<double> unicast_rate_mbit_s_;
  TableServer server_{controller_repair_budget};
  std::set<TableId> served_;
  /// Unsigned, of the latest few tables that are not committed or certified yet.
  std::map<TableId, std::vector<TableFragment>> unserved_;
  bool is_any_table_uncertified_ = false;
  /// Of the local default, which stays in use for longer than an endorsement is kept.
  Bytes default_statement_;
  /// Earlier versions precede this start. Their age is unknown: the time may have been set back.
  std::optional<Version> first_version_;
  std::pair<raft::Term, TableId> pushed_;
  std::optional<VersionPushed> unannounced_;
  std::deque<OutgoingMessage> queue_;
  std::size_t datagrams_per_tick_ = 0;
  /// Of the newest version.
  Duration push_extension_{};
  TimePoint push_started_at_{};
  TimePoint advanced_at_{};
  /// When the newest version was added to server_.
  TimePoint newest_served_at_{};
};

}  // namespace ras
