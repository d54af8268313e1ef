// Numbers and durations in words.

import { formatCount } from "./dom.js";

export const formatNumber = (value) => value.toLocaleString("en");

export function formatDuration(seconds) {
  const minutes = Math.ceil(seconds / 60);
  if (minutes <= 1) return "about a minute";
  if (minutes < 120) return `about ${minutes} minutes`;
  const hours = Math.round(minutes / 60);
  return `about ${hours < 48 ? formatCount(hours, "hour") : formatCount(Math.round(hours / 24), "day")}`;
}
