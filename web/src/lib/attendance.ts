/** Downloads a class's attendance and scores (docs/api.md). */

import { checkResponse } from "./join";

export interface AttendanceOptions {
  gatewayUrl: string | URL;
  /** The token of the class's teacher, of one of its moderators, or of an admin. */
  token: string;
  className: string;
  classId: number;
}

/** Returns a CSV file. Spreadsheets expect semicolons where the browser's language writes a decimal comma. */
export async function fetchAttendance({ gatewayUrl, token, className, classId }: AttendanceOptions): Promise<Blob> {
  const url = new URL(`/v1/classes/${encodeURIComponent(className)}/attendance.csv`, gatewayUrl);
  const hasDecimalComma = new Intl.NumberFormat(navigator.language).format(0.5).includes(",");
  url.search = `id=${classId}&separator=${hasDecimalComma ? "semicolon" : "comma"}`;
  const response = await fetch(url, { headers: { Authorization: `Bearer ${token}` } });
  await checkResponse(response);
  return response.blob();
}
