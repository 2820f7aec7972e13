// The members of docs/openapi.yaml's schemas that the console reads.

type Role = "viewer" | "operator" | "engineer";
type Session = { user: string; role: Role; csrf_token: string };
type List<Item> = { items: Item[]; next_cursor?: string | null };
type Version = { version: number; snapshot_time_us: number; settings_revision: number };
type NodeCounts = { silent: number; degraded: number; lagging: number; current: number };
type Attribution = { user: string; time_us: number; comment: string };
type BeforeAfter<Value> = { before: Value; after: Value };

type Status = {
  is_caught_up: boolean;
  controller: number;
  time_us: number;
  role: string;
  leader: number | null;
  is_armed: boolean;
  is_episode_open: boolean;
  controllers: { controller: number; url: string; is_reachable: boolean }[];
  active_table: Version | null;
  model_revision: number;
  substations: NodeCounts;
  detectors: NodeCounts;
  alarm_count: number;
  critical_alarm_count: number;
  unacknowledged_alarm_count: number;
  shed_feeder_count: number;
  tripped_unit_count: number;
  is_monitor_only: boolean | null;
  monitor_only_unconfirmed_count: number | null;
  frequency_hz: number | null;
  nominal_hz: number;
  telemetry_received_per_s: number;
  table_computation_ms: number;
};

type Grid = {
  zones: { name: string }[];
  substations: { name: string; zone: number; is_retired: boolean }[];
  feeders: {
    name: string;
    asset_key: string;
    substation: number;
    zone: number;
    is_retired: boolean;
  }[];
  contingencies: { name: string; kind: string; is_retired: boolean }[];
  generators: { name: string }[];
  detector_sites: number[];
};

type GridMap = {
  substation_positions: number[][];
  branch_substations: (number[] | null)[];
  generator_substations: number[];
  contingency_elements: number[];
};
type Measurements = {
  nominal_hz: number;
  first_stage_hz: number;
  frequency_samples: number[][];
  loaded_branches: { branch: number; name: string; flow_mw: number; loading_percent: number }[];
  losses: { contingency: number; event_id: string; detected_at_us: number; lost_mw: number | null }[];
  sheds: { substation: number; feeder_count: number; load_mw: number }[];
  tripped_units: { unit: number; output_mw: number }[];
};

type NodeHealth = {
  state: string;
  newest_version: number;
  heard_at_us: number[];
  alarms: string[];
};
type Detection = {
  state: string;
  input_faults: string[];
  sites: { site: number; ready_relay_count: number; tolerance: string }[];
};
type Health = {
  active_version: number;
  rollout: { version: number; substation_count: number; detector_count: number }[];
  substations: NodeHealth[];
  detectors: NodeHealth[];
  detection: Detection[];
  ems: {
    servers: { address: string; state: string; fault: string }[];
    point_count: number;
    good_count: number;
  };
};

type Upgrade = {
  state: string;
  format_level: number;
  supported_format_level: number;
  hold: Attribution | null;
  outdated_nodes: string[];
  silent_nodes: string[];
  finishes_at_us: number | null;
};

type BreakerFailure = { feeder?: number; unit?: number; name: string; failed_at_us: number };

type UnitTrip = { event_id: string; cause: string; commanded_at_us: number; output_mw: number };
type Unit = {
  unit: number;
  name: string;
  cost: number;
  state: string;
  is_inhibited: boolean;
  output_mw: number | null;
  contingencies: number[];
  trip: UnitTrip | null;
};

type Alarm = {
  key: string;
  name: string;
  subject: string;
  detail: string;
  severity: "critical" | "major" | "minor" | "notice";
  elements: { name: string }[];
  element_count: number;
  runbook: string;
  is_intermittent: boolean;
  raised_at_us: number;
  acknowledgement: Attribution | null;
};

type Reserve = {
  shed_revision: number;
  shed_mw: number;
  reserve_mw: number | null;
  step_mw: number | null;
};
type ShedFeeders = Reserve & {
  feeders: { feeder: number; load_mw: number; cause: string; opened_at_us: number; obstacle: string }[];
};
type RestorationPreview = Reserve & ShedPreview & { hold: string | null };
type UnprovenOpening = { feeder: number; opening_id: number | null };
type Zone = {
  zone: number;
  priority: number;
  load_mw: number;
  sheddable_mw: number;
  armed_mw: number;
  shed_feeders: number[];
  unconfirmed_feeders: number[];
  unproven_openings: UnprovenOpening[];
  substations: NodeCounts;
};
type ProtectionCounts = { on_default: number; unprotected: number };
type ImportLimit = { is_secure: boolean; constraint: string; description: string };
type Zones = {
  table: Version;
  import_mw: number;
  safe_import_limit_mw: number;
  import_limit: ImportLimit & { age_s: number | null };
  protection_counts: ProtectionCounts;
  shed_revision: number;
  zones: Zone[];
};

type SingleEntry = {
  state: string;
  required_mw: number;
  armed_mw: number;
  shortfall_mw: number;
  blocked_relief_mw: number;
  insecurity: string;
  unit_mw: number;
  units: number[];
  feeder_count: number;
};
type AcResult = { verdict: string; loading_percent?: number; voltage_pu?: number };
type Verification = { verified_by: "ac" | "dc" | "none"; ac: AcResult };
type RowAmounts = Omit<SingleEntry, "state"> &
  Verification & {
    flow_mw: number;
    zone_mw: number[];
    advice: string;
    underfrequency_mw: number;
    underfrequency_percent: number;
  };
type Protection = { protection: string; protection_reason: string };
type MatrixRow = Protection &
  SingleEntry & RowAmounts & { contingency: number };
type GroupRow = Protection & RowAmounts & { name: string; contingencies: number[] };
type Matrix = {
  table: Version;
  contingencies: MatrixRow[];
  groups: GroupRow[];
  underfrequency_stages: { load_mw: number; reserved_mw: number }[];
  max_verified_size: number;
  verified_case_count: number;
  alarmed_case_count: number;
};

type Entry = Verification & {
  version: number;
  feeders: number[];
  load_mw: number;
  is_alarmed: boolean;
  undetectable_contingencies: number[];
  out_of_service_contingencies: number[];
  unreachable_feeders: number[];
  units: { unit: number; name: string; output_mw: number }[];
  unit_mw: number;
  unreachable_units: number[];
  has_withheld_units: boolean;
  assurance: "verified" | "alarmed" | "unverified";
  is_secure: boolean;
  advice: string;
  max_loading_percent: number;
  min_frequency_hz: number;
  max_frequency_hz: number;
  withheld_mw: number;
  zones: {
    zone: number;
    load_mw: number;
    feeders: { feeder: number; load_mw: number; constraint: string }[];
  }[];
};

type Settings = Record<string, any>;
type Change = BeforeAfter<unknown> & { field: string; index: number | null };
type Revision = Attribution & {
  revision: number;
  state: "pending" | "partial" | "in_force" | "superseded";
  pending_substation_count: number;
  changes: Change[] | null;
  settings: Settings;
};
type ShedPreview = { feeders: number[]; feeder_loads_mw: number[]; load_mw: number };
type Preview = {
  removed_protections: { contingency: number; reason: string }[];
  revision: number;
  changes: Change[];
  safe_import_limit_mw: BeforeAfter<number>;
  import_limit: BeforeAfter<ImportLimit>;
  zones: { zone: number; armed_mw: BeforeAfter<number> }[];
  contingencies: (BeforeAfter<SingleEntry> & {
    contingency: number;
    added_feeder_count: number;
    removed_feeder_count: number;
  })[];
};
type Command = {
  command_id: number;
  kind: string;
  state: string;
  expires_at_us: number | null;
  cancelled_at_us: number | null;
  message: string;
  event_id: string | null;
  actual_mw: number;
  operated_feeders: number[];
  failed_feeders: number[];
  unconfirmed_feeders: number[];
  unproven_feeders: number[];
  oversized_feeders: number[];
  operated_units: number[];
  failed_units: number[];
  unconfirmed_units: number[];
};
type Action = Attribution & { description: string; command: Command | null };

type EventTotals = {
  event_id: string;
  contingency: number;
  contingency_name: string;
  is_test: boolean;
  kind: "opening" | "partial_loss" | "recovery";
  power_mw: number | null;
  remaining_mw: number | null;
  detected_at_us: number;
  hold_ms: number;
  withheld_mw: number;
  deferred_mw: number;
  is_acknowledged: boolean;
  version: number | null;
  entry_mw: number | null;
  tripped_mw: number;
  added_entry_mw: number | null;
  tripped_unit_mw: number;
  is_monitor_only: boolean;
  blocked_mw: number;
  blocked_unit_mw: number;
  commanded_by: string | null;
  target_count: number;
  status_counts: Record<string, number>;
  latency_ms: number | null;
};
type MonitorOnly = {
  is_monitor_only: boolean;
  changed_by: Attribution | null;
  unconfirmed_substations: { substation: number; name: string; is_silent: boolean }[];
};
type UnderfrequencyShed = {
  cause: "underfrequency" | "frequency_loop";
  started_at_us: number;
  feeders: number[];
  load_mw: number;
};
type Overload = { branch: number; name: string; loading_percent: number };
type ReliefProposal = {
  overloads: Overload[];
  feeders: number[];
  load_mw: number;
  is_sufficient: boolean;
};
type LoopAction = {
  action_id: number;
  issued_at_us: number;
  replaced_event_id: string | null;
  failed_feeders: number[];
  overloads: Overload[];
  planned_mw: number;
  tripped_mw: number;
  targets: { feeder: number; status: string }[];
  failed_units: number[];
  unit_targets: { unit_name: string; planned_mw: number; status: string }[];
};
type Target = {
  feeder: number;
  feeder_name: string;
  substation_name: string;
  zone_name: string;
  status: string;
  is_in_entry: boolean;
  command_delay_ms: number | null;
  trip: { cause: string; load_mw: number } | null;
};
type EventReport = EventTotals & {
  episode: {
    event_ids: string[];
    entry_mw: number;
    tripped_mw: number;
    entry_unit_mw: number;
    tripped_unit_mw: number;
  } | null;
  unit_targets: (Omit<Target, "trip"> & { unit_name: string; trip: UnitTrip | null })[];
  openings: { cause: string; feeders: number[]; load_mw: number }[];
  targets: Target[];
};

// The console's own types.

type Child = Node | string | number | null | undefined | false;
type Context = {
  grid: Grid;
  status: Status;
  hasRole(role: Role): boolean;
  /** Runs the current page's refresh now. */
  refresh(): void;
};
/** refresh runs when the page opens, and then whenever the controller's state may have changed. */
type Page = { content: Child[]; refresh?: () => Promise<void> };

type OperationSums = {
  feeder_count: number;
  load_mw: number;
  unit_count: number;
  unit_mw: number;
  energy_mwh: number;
};
type OperationGroup = OperationSums & { status: string; cause: string; zone_name?: string };
type IncidentTotals = {
  incident_id: string;
  started_at_us: number;
  is_recording: boolean;
  lost_element_count: number;
  first_lost_names: string[];
  lost_supply_mw: number;
  lost_flow_mw: number;
  opened: OperationSums;
  blocked: OperationSums;
  blocked_by_frequency: OperationSums;
  failure_count: number;
  latency_ms: number | null;
  restoration: {
    feeder_counts: Record<"open" | "closed" | "closed_by_estimate" | "unknown", number>;
    open_mw: number;
    last_closed_at_us: number | null;
    energy_not_supplied_mwh: number;
    counted_until_us: number | null;
  };
};
type BreakerOperation = {
  kind: string;
  id: number;
  name: string;
  substation_name: string;
  zone_name: string;
  status: string;
  cause: string;
  power_mw: number;
  commanded_at_us: number | null;
  command_delay_ms: number | null;
  is_late: boolean;
  opened_at_us: number | null;
  opening_delay_ms: number | null;
  outage: string | null;
  closed_at_us: number | null;
};
type FrequencyExtremes = { min_hz: number; min_at_us: number; max_hz: number };
type Incident = IncidentTotals & {
  losses: {
    event_id: string;
    detected_at_us: number;
    contingency: number;
    contingency_name: string;
    kind: string;
    commanded_by: string | null;
    is_disarmed: boolean;
    power_mw: number | null;
    remaining_mw: number | null;
    table_power_mw: number | null;
    added_entry_mw: number;
    version: number;
  }[];
  predicted_version: number | null;
  frequency: { nominal_hz: number; first_stage_hz: number } & Record<
    "measured" | "predicted" | "unprotected",
    FrequencyExtremes | null
  >;
  flows: ({ branch: number; name: string; rating_mw: number } & Record<
    "measured_before_mw" | "measured_peak_mw" | "measured_mw" | "predicted_mw" | "unprotected_mw",
    number | null
  >)[];
  causes: OperationGroup[];
  zones: OperationGroup[];
  substations: (OperationGroup & { substation: number })[];
  times: Record<
    "command" | "opening",
    { count: number; min_ms: number; median_ms: number; max_ms: number } | null
  >;
  operations: BreakerOperation[];
  commands: (Action & { feeder_count: number })[];
  switchings: { kind: string; name: string; is_closed: boolean; time_us: number }[];
  trace: {
    is_measured: boolean;
    started_at_us: number;
    channels: { key: string; step_ms: number; values: (number | null)[] }[];
  };
};

/** Chart.js, which index.html loads. */
declare const Chart: any;
