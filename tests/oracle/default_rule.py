"""The local default's rule, implemented from docs/reference/local-default.md alone."""


def _clamp(value, low, high):
    return max(low, min(high, value))


def _locate(value, first, last):
    if first == last:
        return 0
    return _clamp((2000 * (value - first) // (last - first) + 1) // 2, 0, 1000)


def _interpolate(values, position):
    index, weight = divmod(position * (len(values) - 1), 1000)
    if weight == 0:
        return values[index]
    return (values[index] * (1000 - weight) + values[index + 1] * weight) // 1000


class Substation:
    """One substation, from a quiet grid on. feeder_kw has every feeder's measured load."""

    def __init__(self, default, section, feeder_kw):
        self.default = default
        self.section = section
        self.closed = [
            (item["feeder"], int(feeder_kw[item["feeder"]]), item["nominal_kw"])
            for item in section["feeders"]
            if feeder_kw[item["feeder"]] > 0
        ]
        self.loss = self.relief = self.carry = 0
        self.added_losses = []

    def _is_behind(self, index, line):
        nearest = self.default["contingencies"][index].get("radial_line")
        return nearest is not None and (nearest == line or self._is_behind(nearest, line))

    def _compute_power(self, rule, reported):
        if reported and rule["min_power_kw"] <= reported <= rule["max_power_kw"]:
            reported *= -1 if rule["is_reversed"] else 1
            return max(reported, 0) if rule["loss_permille"] else abs(reported)
        nominal = sum(item[2] for item in self.closed)
        level = 1000 * sum(item[1] for item in self.closed) // nominal if nominal else 1000
        load_range = self.default["light_load_permille"], self.default["peak_load_permille"]
        powers = rule["light_power_kw"], rule["peak_power_kw"]
        return _interpolate(powers, _locate(level, *load_range))

    def _compute_covered_share(self):
        depth = max(0, self.loss - self.default["headroom_kw"])
        pass_count, rest = divmod(depth, self.default["stack_kw"])
        share = self.section["share_kw"]
        return pass_count * share + _clamp(rest - self.section["start_kw"], 0, share)

    def _compute_quota(self, contingency, rule, power):
        powers = rule["light_power_kw"], rule["peak_power_kw"]
        for quota in self.section["quotas"]:
            if quota["contingency"] == contingency and self.relief <= rule["allowance_kw"]:
                amount = _interpolate(quota["amounts_kw"], _locate(power, *powers))
                return amount * power // min(powers) if power < min(powers) else amount
        return 0

    def handle_event(self, contingency, reported_kw):
        """Return the feeders that open. reported_kw is None for an event with no power."""
        rule = self.default["contingencies"][contingency]
        if rule["state"] != "armed":
            return []
        power = self._compute_power(rule, reported_kw)
        covered_before = self._compute_covered_share()
        shared = sum(
            added
            for other, added in self.added_losses
            if self._is_behind(contingency, other) or self._is_behind(other, contingency)
        )
        added = max(0, min(power * rule["loss_permille"] // 1000, rule["max_loss_kw"]) - shared)
        self.added_losses.append((contingency, added))
        self.loss += added
        quota = self._compute_quota(contingency, rule, power)
        self.relief += rule["relief_kw"]
        demand = self._compute_covered_share() - covered_before + quota
        if demand == 0:
            return []
        self.carry += demand
        rounding = 0 if quota else self.section["rounding_permille"]
        opened = []
        while self.closed and self.carry > self.closed[0][1] * rounding // 1000:
            feeder, load_kw, _ = self.closed.pop(0)
            opened.append(feeder)
            self.carry -= load_kw
        if not self.closed:
            self.carry = min(self.carry, 0)
        return opened


def compute_default_entry(default, events, feeder_kw):
    """Return the feeders that all substations open for a list of (contingency, reported kW)."""
    entry = []
    for zone in default["zones"]:
        for section in zone["substations"]:
            substation = Substation(default, section, feeder_kw)
            for event in events:
                entry += substation.handle_event(*event)
    return sorted(entry)
